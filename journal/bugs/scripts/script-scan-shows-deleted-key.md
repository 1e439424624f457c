# A script's scan visited a key that the call had deleted

**Found by** an independent tester (a model), as a lead, while comparing scripts with Node.

**How it showed.** A loop that paired each waiting player with a later one, and deleted that one's key, met it again. Whether it did depended on where a page ended.

**Cause.** A scan reads up to 256 keys ahead.

**Fix.** Once the call has written, the scan reads each key of its page again as it comes to it. To read the page anew would also visit added keys, and a loop that adds them might never end. Go's scans had the same gap, which their docs allowed. They now do the same, but only up to the greatest key that the call has written, so a loop that deletes each key as it goes reads none twice.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "writes ahead of a scan", and `TestAScanShowsWhatTheCallHasDeletedAndChangedAheadOfIt` in `guesttest`.

**Cost.** One more read for each key, in a loop that writes.
