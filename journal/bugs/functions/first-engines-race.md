# A restarted node's first two modules raced inside the engine

**Fixed.**

**How it showed.** A cluster built with the race detector was killed and restarted under load. Two of about ten starts reported a race, both in wazero's `GetWazeroVersion`. The lanes, which the run was meant for, had none.

**Cause.** wazero looks up its version at first use, and keeps it in a string with no lock. A node that restarts opens its modules side by side.
Both write the same text, so no harm was seen. But a string is two words, and a reader that finds the new length with the old pointer would crash the node.

**The fix.** `newEngine` first has the version looked up, once. A lock around all of it would have made loads wait for each other.

**Test.** `TestTheFirstEnginesAreMadeAtOnce`, in CI's race step, failed 19 times in 20 without the fix. At first it passed 70 times in 70: a test binary records no versions, so wazero keeps none. `-buildvcs=true` gives it one.
