# A Go client on plain HTTP found dead connections only by timeouts

**Found by** the developers (models), who had noted it in this journal.

**How it showed.** After a change of address, each call took an idle connection that was dead, and waited on it to the end of its time.

**Cause.** Only sockets were pinged, and a call was never sent twice to one entry.

**Fix.** A plain call that has waited a second closes the idle connections, and is sent once more on a new one. A timeout closes them too. That happens once a second at most.

**Test.** `TestPlainCallsOutlastAChangeOfAddress`.

**Cost.** A slow call costs its pool the idle connections. A watch over plain HTTP still notices only when its held read times out, after 15 s.
