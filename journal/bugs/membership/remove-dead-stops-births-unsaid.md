# `remove --dead` didn't say that births would stop

**Found by** an earlier check of the commands (by a model).

**How it showed.** `remove --dead` on one of three regionals printed nothing. First calls of new groups could then time out, and only `status` said why.

**Cause.** A drain refuses to leave fewer than three regionals. `remove --dead` had no such check.

**Fix.** It can't refuse, since groups that await the dead node need it removed. Nor should births go on with the directory on fewer than three disks. So it counts the regionals that are left, and says what stops and how to mend it.

**Test.** `TestRemovingOneOfThreeRegionalsSaysWhatStops` in `e2e`.

**Cost.** One more request.
