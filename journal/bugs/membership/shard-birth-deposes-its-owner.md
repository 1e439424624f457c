# A second call to an unborn shard deposed its first owner

**Found by** a developer (a model), when another change shifted the simulator's random numbers.

**How it showed.** `TestQuietPlayersKeepTheirShare` counted a takeover with no fault.

**Cause.** A call went to the regional that a shard was guessed to be on, just before another call bore the shard there. It told the next seat that this regional had none, and that seat took the shard over.

**Fix.** A miss at a guessed seat counts against its node only the second time.

**Test.** That test, unchanged.
