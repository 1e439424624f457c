# A dump of an unused minted name created its group

**Found by** an independent tester (a model), working on backups.

**How it showed.** `dump` of a name that nobody had called exited 0, and the group was listed from then on.

**Cause.** A miss in the directory doesn't show that a minted name is unused, so every request carried the group's birth.

**Fix.** An export that finds no entry calls the roll of the name's first seats, and asks the directory again. With a quorum's word and still no entry, it answers 404.

**Test.** The story "an export begins no group, and finds one that is unlisted".

**Cost.** Such an export needs the directory. `GET` of the group still finds it, as the reference says, and so begins it.
