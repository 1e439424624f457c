# The root waited for a regional that had no vote in it

**Found by** an independent tester (a model), working on lost and old disks.

**How it showed.** A power cut cost one of the root's five voters its disk, and a sixth regional stayed off. The root took no write, so `remove --dead` failed too.

**Cause.** The empty voter leaves a gap in the survey. The root may then have moved to any regional, so every one had to answer.

**Fix.** The survey does without silent regionals if four of the five voters hold the asker's own config, and that isn't joint. Any move reaches three voters, so only three bad disks could hide one.

**Not chosen.** To ask only the regionals that a config has named. The story "the root moves to regionals that then go out" loses a write that way.

**What is left.** With two lost disks every regional must still answer. `status` names the one that is awaited.

**Test.** The story "a power cut costs the root a disk, and a regional that holds nothing stays out". It used to demand the wait, which the story with two disks now does.

**Cost.** One optional field in an answer.
