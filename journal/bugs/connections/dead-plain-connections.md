# A Go client on plain HTTP found dead connections only by timeouts

**Found by** the developers (models), who had noted it in this journal.

**How it showed.** After a change of address, each call took an idle connection that was dead, and waited on it to the end of its time.

**Cause.** Only sockets were pinged, and a call was never sent twice to one entry.

**Fix.** A plain call that has waited a second closes the idle connections, and is sent once more on a new one. A timeout closes them too. That happens once a second at most. A held read can't be pinged, so a link with watches asks for `/healthz` each second on a connection of its own. If that is silent while a new one is answered, the watches start again.

**Test.** `TestPlainCallsOutlastAChangeOfAddress` and `TestAPlainWatchNoticesAChangeOfAddressBeforeItsReadTimesOut`.

**Cost.** A slow call costs its pool the idle connections. A pool that watches over plain HTTP takes one more connection, and a request a second, at each such entry.
