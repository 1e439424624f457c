# Writes that another client repeats lack what was seen between them

**Found by** a developer (a model), while fixing [unsaved-writes-lose-their-session](unsaved-writes-lose-their-session.md).

**How it shows.** An app closes with two unsaved writes, and saw something new between them. When the next client repeats the second, a site that lacks that news may take it and show it.

**Cause.** Closing gives each write the session of its group's first. Its own names the cut-off site, which no other site could meet.

**Not fixed.** The next client would need the receipts too, and a way to take over kept writes. That has not been tried.

**Test.** `TestClosingTellsWhatWasSeenBetweenUnsavedWrites` is expected to fail.
