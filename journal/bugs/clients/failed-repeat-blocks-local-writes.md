# A failed repeat stopped a player's local writes

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A write timed out in a tunnel, and its repeat under the same ID failed too. Her portable writes then failed until the cut healed.

**Cause.** The ID became a stop, in case it was another client's. Every later write carried that, and a site takes none that has one.

**Fix.** The stop of a UUIDv7 that is dated after the client took the group over waits while the session names a sheet, or after a causal group's `no_quorum`. It is sent once the cut has healed. A failed repeat of an older one is settled as before.

**Cost.** In a cut, the ID may be that of another client that is still running, and has not handed its session on. That client's attempt may then land after this one's next write. To drop such stops for good would have allowed that at any time.

**Test.** The conformance story "they go on behind a failed repeat, whose stop waits for the cut to heal".
