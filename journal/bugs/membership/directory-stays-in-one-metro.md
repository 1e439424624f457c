# The root stayed in one metro after a regional's reboot

**Found by** an independent tester (a model), working on drains and removals.

**How it showed.** A metro's only regional was out for over 35 s. Its seats went to a second regional of another metro, and stayed there.

**Cause.** A regional stopped looking for wider seats until a member's record changed. Neither a repair nor a return changes one.

**Fix.** It looks again when a regional is back, and when one of those groups has new seats. It counts as under strength while it can widen one, and widens up to 80 a second, where it did 4.

**Test.** The story "a metro's only regional is out for long enough to lose its seats".
