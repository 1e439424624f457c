# A box that was killed at the wrong moment ran on its retired disk

**Found by** a tester (a model), who killed a returning box as soon as its `salvage.json` appeared.

**How it shows.** The next start is ready, on the old store. Its votes don't count, and it opens no stream, so it refuses local writes in a cut. `status` says that it awaits a sound regional, and suggests removing that one. It showed in four of six tries, until the catalog next changed.

**Cause.** A node held its disk against the catalog only as it installed a change. That change was on the disk before the store was set aside, so the next run had nothing to install. Writing the salvage in between has made the moment long enough to hit.

**Fix.** Each tick makes the check, which is one lookup. To make it while the node opens would be too soon: the spools aren't read yet, and their writes would be lost.

**Test.** The story "a box hears that its disk was retired, and is killed before it has set that aside".
