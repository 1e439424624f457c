# Writes that close reported came without their session

**Found by** an independent tester (a model), reading the clients' code.

**How it showed.** It was read in the code. Repeated through another client, as the manual advises, such a write could be overwritten by an earlier one that had yet to spread.

**Cause.** The report had only the calls.

**Fix.** It has, for each write, the session of its group's first unsaved write.

**Test.** `TestClosingTellsWhatTheUnsavedWritesMustFollow`, and "close tells what the unsaved writes must follow".

**Cost.** What the player saw between two unsaved writes is left out. A later write's own session names the earlier ones at the cut-off site, so no other site could take it.
