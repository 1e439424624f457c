# A banned player on a slow link stayed present

**Found by** an independent tester (a model), working on attendance.

**How it showed.** She had 7 MB of results waiting, and was still in the lobby 40 s after her ban.

**Cause.** A watch met a ban only when it read, and it doesn't read while its socket is behind or its node is busy.

**Fix.** A resting watch checks the ban and the closure beside its token.

**Cost.** One more lookup for each rest.

**Test.** `TestABanEndsAWatchThatMakesNoReads`.
