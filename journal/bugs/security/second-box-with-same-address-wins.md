# A second box took a name from one that answered

**Found by** an independent tester (a model), working on running nodes by hand.

**How it showed.** Two boxes had the same `--peer-address`, a host's name. The newcomer took the name, and the holder's sound disk was retired. With two regionals, groups lost their majority.

**Cause.** A box skipped the roll call if the holder's address was its own.

**Fix.** It always asks. The roll call already tells a call to itself by a nonce.

**Test.** `TestASecondBoxStopsThoughItsAddressIsTheFirsts`.

**Cost.** A start waits up to 2 s where a box's own address drops its packets.
