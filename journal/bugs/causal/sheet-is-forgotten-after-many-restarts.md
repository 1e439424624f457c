# A saved local write is called lost, after very many restarts of its group's sites

**Open. Found by** the developer who fixed [the common case](saved-sheet-is-called-lost.md), of which this is what is left.

**How it shows.** A session names a sheet, and makes no call while its group takes sheets from 1,024 other sites. A site counts anew each time that it restarts or drops a sheet. The session then gets `session_lost`, though its write was saved.

**Cause.** A group's rows of merged sheets are bounded. Answering "unknown" would strand the session for good.

**Test.** `TestAGroupRemembersASheetAfterManyRestartsOfItsSites` is expected to fail.
