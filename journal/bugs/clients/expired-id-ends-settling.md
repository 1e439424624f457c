# An expired ID ended a causal write's settling

**Found by** an independent tester (a model), working on the clients and connectors.

**How it showed.** A write ran at a cut-off site, and its answer was lost. During the cut the group forgot a later ID. The write, given up, got 410, so its client went on. After the cut the site's run replaced the next write.

**Cause.** Clients took 410 to mean that no attempt could run any more. That is true where only the owner runs writes. A site's run is merged whatever its age.

**Fix.** A causal group fences off a given-up write whose ID has expired, and answers once the sites have seen that, which mends shipped apps. The clients also give up a causal write of unknown outcome that itself ends in 410.

**Test.** The story "a causal write is given up when its ID has expired", and the conformance story "a repeat that fails is settled before the next write".

**Cost.** The client's next write waits while such a site is out.
