# A restart beside an absent regional put a node's time an hour ahead

**Found by** an independent tester (a model), working on the core.

**How it showed.** An edge restarted with its slow clock put right, while one regional of three was down. It still added the last run's correction, removed keys and fired timers an hour early. A regional that restarted with a wrong clock did the same.

**Cause.** Until it had heard enough regionals to outvote one, a node went by its stored correction, or by its own clock, whatever the others said. After 2 s it let work fall due all the same.

**Fix.** A regional's answer has its correction, and says whether it has heard enough clocks to trust that. A node that hasn't follows one that has. Failing that, it takes whichever of its own two times a regional agrees with. While nothing settles the doubt, nothing falls due.

**Test.** The stories "an edge restarts with its clock put right" and "a regional restarts with a wrong clock", each while a regional is down.

**Cost.** Timers wait at a node that has a stored correction and reaches no regional, and at two regionals that disagree after both have restarted without the third. Calls there still go by the best guess.
