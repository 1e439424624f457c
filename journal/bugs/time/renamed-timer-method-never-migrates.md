# A timer whose method a deploy had renamed never began the migration that mends it

**Found by** an independent tester (a model), who tried to break recent fixes to groups.

**How it showed.** A new version renamed a timer's method, and its migration set the timer again. In groups that nobody called, the timer failed with "has no method" at every retry.

**Cause.** The timer was held against the new code's methods before the group had been migrated.

**Fix.** In an outdated group a timer begins the migration whatever its method, and is read again after it.

**Test.** The story "a deploy renames an idle group's timer, and its migration sets it again", and its mutant.

**Cost.** None.
