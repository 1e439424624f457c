# A name that was withdrawn from DNS kept its old address

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** After the name server had said that an endpoint's name no longer existed, all requests went to its last address, with their secret header. Behind a name server that took 150 ms, so did the first after a move.

**Cause.** Package `hosts` used the last good answer after any error, or after 100 ms. That suits peers, which show a certificate, but not an endpoint on `http`. A connection that stayed in use never looked its name up again either.

**Fix.** For endpoints and the login service, an old answer is used only if no name server answers within 1.8 s, and never once the name has been found missing. An endpoint's connections are replaced after five minutes, or after 10 s once one has met a failure or a 5xx.

**Test.** `TestAServiceIsNotDialledWhereItsNameNoLongerLeads` and `TestConnectionsAreReplacedAndSoonerAfterAFailure`.

**Cost.** While all name servers are dead, each new connection to an endpoint takes 1.8 s.
