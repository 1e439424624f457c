# TypeScript's flush never tried a sound standby

**Found by** an independent tester (a model), reading the clients' code.

**How it showed.** `flush` and `close` sent kept writes only to their cut-off site.

**Cause.** They chose the entry as a call does. Only the Go client took the entries in turn.

**Fix.** TypeScript does so too.

**Test.** "a flush tries the standby".

**Cost.** None.
