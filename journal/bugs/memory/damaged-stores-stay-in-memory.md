# Each damaged store stayed in memory

**Found by** an independent tester (a model), working on disks and the operator's tools.

**How it showed.** Tables were garbled under a running 128 MiB edge, again and again. It rejoined empty each time, and kept 20 MiB more, until it was past its budget. The old files stayed open, so deleting them freed no room.

**Cause.** A goroutine that meets damage is parked for ever, so that nothing is answered from a failed read. It may be the loop, or one of Pebble's with its locks held. So the store can't be closed, and all that it reaches stays.

**Fix.** After setting such a store aside, the node runs its program again in the same process. Unwinding the parked goroutines was rejected, since Pebble's others would still wait for them. So was exiting: a node needs no supervisor to survive damage.

The environment carries what must outlast that: the process's hold on its name, the ports that it got, and the orders of `up`. If an upgrade has replaced the program's file, Linux still gives the running release.
If the renewal fails, the node says so and goes on as before. Damage that is found at the start, and an old or retired store, leave nothing behind and need no renewal.

**Test.** `TestAStoreThatFailsUnderItsNodeIsFreed` in `e2e`: under `up`, and by hand on port 0.

**Cost.** The node's ports are closed for a moment, and its counters begin again. A SIGTERM in the instant of the renewal may be missed. A renewed node of `up` ends with it by the close of its standard input, and no longer by the kernel's signal too.
