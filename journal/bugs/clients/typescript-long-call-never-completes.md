# The TypeScript client never completed a call that took a second to carry

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A read or a write of 500 KB over 4 Mbit/s failed after 20 s, and 80 connections.

**Cause.** The long message looked like silence, so the call was hedged. Both sockets were then silent together, which was taken for a change of address. Each retry went the same way.

**Fix.** A socket may be silent for as long as 16 KB a second needs for its largest open argument, and a hedge waits a quarter of that. Nothing announces a long result, so a call whose socket was dropped for silence gets 5 s more, doubled with each drop. A watch gets the time that its last result would need. The Go client had the first fault beside a watch, whose results made it forget what it had sent.

**Test.** "a slow link carries a long argument in the end", the same for a result, `TestALargeArgumentIsNotHedgedWhileItMayBeOnItsWay` and `TestAPongMayWaitBehindALargeArgumentThoughTheEntryHasSpokenSince`.

**Cost.** A large call leaves a silent entry later, unless the standby reports it. The guesses at long results have since given way to [pieces](typescript-large-watch-misses-address-change.md).
