# A held read timed out if its group moved

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** A read was held for a group that didn't change, and the group was moved. The read got `timeout`, and a socket's watch ended.

**Cause.** The old owner passed the read on with less time, but with its whole window. So the new owner held it past its deadline.

**Fix.** `Router.Forward` takes the time that a call has waited off both.

**Test.** The story "a group moves late in the window of a held read".

**Cost.** None.
