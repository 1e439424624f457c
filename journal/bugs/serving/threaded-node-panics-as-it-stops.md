# A threaded node panicked as it stopped

**Found** by recording calls amid faults with lanes on threads, before any release had them. On a build with the race detector, whose lanes always are, 3 of 6 stops by SIGTERM
ended in Pebble's panic `element has outstanding references`, or in `leaked iterators` and exit 1. No data was lost, since the log is written first.

**Cause.** The loop stops between any two turns, so a lane may be detached then, and nothing attaches it. `Store.Close` demanded that none was, and left such a lane's iterator open.

**Fix.** `Close` closes every lane's iterator. The turn is dropped, as in a crash: its frames and answers never left. Attaching it instead would log writes without what the guard takes on at a return.
`TestAStoreClosesWithoutTheTurnOfALaneThatNeverReturned` covers it.
