# A command sent to an edge waited for ever on a paused regional

**Found by** an independent tester (a model), sending admin requests to an edge amid faults.

**How it showed.** One of three regionals was paused while it served requests that an edge had passed to it. A command still waited a minute later, and so did a request with a `Tagalong-Timeout-Ms` of 1,000.

**Cause.** The edge checked the regional only by the handshake. [The client's probes](../backups/backup-hangs-on-paused-node.md) reach the edge, which is well, and only the regional applied the timeout.

**Fix.** A deadline for all would break long requests. So the edge asks the regional a small question every 2 s, and gives the request up after three in a row have no answer.
It also holds a group's endpoints to their timeout itself. It gives the regional nine tenths of what is left, since only that can say that nothing was applied.

**Test.** `TestAnEdgeGivesUpOnARegionalThatIsPausedInARequest`.
