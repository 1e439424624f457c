# After the phone's date was set, a hedged write failed as bad_request

**Found by** an independent tester (a model), working on the clients.

**How it showed.** The date jumped an hour, and the entry was paused. The TypeScript client's write was refused for its ID's date, with an unknown outcome.

**Cause.** The cluster's time is the device's date plus an offset, which was stale until the next Pong. An ID can't be replaced once an attempt may have run.

**Fix.** If the date and the monotonic clock have parted by a second, calls wait until an entry has told the time.

**Test.** "a phone whose date is set asks for the time before it makes an ID".

**Cost.** The first call after a sleep takes one more round trip.
