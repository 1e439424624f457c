# With two edges out, a restore that lowers a bound ends half done

**Open. Found by** an independent tester (a model), working on deploys.

**How it shows.** A function's bound has gone from 2 s to 3 s since a backup, and two edges are dead. `restore --overwrite` turns the other functions back, leaves this one and its groups as they are, and exits 1. The tester's second restore, 70 s later, worked.

**Cause,** from reading. A lower bound must wait out the leases of copies that may be cut off, which takes a minute more than the old bound. The restore gives its deploy only seconds.

**Not tried.** Announce the lower bounds first, and wait for them before changing anything.

**Test.** The script `known-issues/restore-fails-on-bound-with-two-out` is expected to fail.
