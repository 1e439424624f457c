# A client stayed with a cut-off entry that said it was back

**Found by** an independent tester (a model), working on the clients.

**How it showed.** In 4 of 15 outages of a domain, every strict call failed until the end.

**Cause.** The entry said that it was cut off, then heard its standby, and said that it was back. That voided the third entry's word against it, while its own word against the third stood.

**Fix.** Calls now [try every entry](../watches/watch-freezes-when-domain-is-cut-off.md). Of two that accuse each other, one that has served since the other's return is believed again.

**Test.** `TestCallsThatFailTryEveryEntry`, and "calls that get no_quorum try every entry, though one says that it is back" in TypeScript.

**Cost.** None.
