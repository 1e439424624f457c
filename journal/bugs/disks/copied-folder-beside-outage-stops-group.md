# A folder that was moved by copying stopped its groups beside an outage

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model).

**How it showed.** One voter was out. A second was stopped cleanly, its folder was copied and put in place, and the group stopped.

**Cause.** A copied folder had no excuses.

**Fix.** It has them if the watermark is whole, since it then holds all that it ever said.

**Test.** The story "one of three voters is dead, and another's folder is moved by copying".

**What stays.** A copy on another machine or at another path has no watermark, and still waits for the absent voter. Its attesters can't stand in for that: two copies would attest to each other.
