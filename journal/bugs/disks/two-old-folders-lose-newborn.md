# Two copied folders lost a group that was born after the copies

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model).

**How it showed.** The owner and a follower of five voters went back to folders from before the birth. The third holder vouched for the follower and went out. The group was served empty.

**Cause.** The pass of surveys covered only the seats that the copy held. The forgotten birth seat came into being later, and voted at once.

**Fix.** A birth seat that comes into being after a [break](two-old-volumes-lose-write.md) must be surveyed, unless its group is younger than the break. A minted name already holds a version of the catalog. Other groups now have one in their `Born`, and prepares carry that. An undated group counts as old.

**Test.** The story "two volumes go back to before a group's birth".

**What failed.** At first the survey needed every voter's answer. No pass covers a seat that isn't there yet, so after a power cut each unused name needed all five of its nodes. An independent tester's record check met that. But a holder of a write is a witness of its owner, so a voter that has vouched for all the others' present runs holds nothing that they have forgotten, and needn't answer.

**Cost.** A name that was minted before its nodes were booted bears one of them being out at its first call, but not two. `Born` has 23 random bits where it had 46.
