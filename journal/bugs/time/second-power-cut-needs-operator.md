# A short power cut after another needed the operator

**Found by** an independent tester (a model), working on cut-off sites and the time.

**How it showed.** After cuts of nine minutes and two, every call that needed the time got 503. `time accept` then ended keys early.

**Cause.** Ten minutes bounded the lag, which is the sum of all stops that the time has yet to make up.

**Fix.** A stop is judged from the floor and the stored lag. A node believes a lag of up to its stored one and ten minutes, or any that a regional with the time has told it. It goes on catching up for as long as those need.

**Cost.** A node that restarts while the time lags takes a jump of up to ten minutes more for a lag. Processes that all restart while the time lags still add their stop to it.

**Test.** The story "two power cuts leave a lag of over ten minutes, and need no operator".
