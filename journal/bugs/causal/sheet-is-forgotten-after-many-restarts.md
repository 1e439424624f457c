# A saved local write was called lost, after very many restarts of its group's sites

**Fixed. Found by** the developer who fixed [the common case](saved-sheet-is-called-lost.md), of which this was what was left.

**How it showed.** A session names a sheet, and makes no call while its group takes sheets from 1,024 other sites. A site counts anew each time that it restarts or drops a sheet. The session then got `session_lost`, though its write was saved.

**Cause.** A group's rows of merged sheets were in a ring.

**Fix.** From cluster version 9 a row stays for good, as the end of a stream does. The ring was needed while each sheet had a row.

**Cost.** 25 bytes for each run of a site that has been cut off with writes to the group. They don't count toward its size.

**Test.** `TestAGroupRemembersASheetAfterManyRestartsOfItsSites`.
