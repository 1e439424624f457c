# A watch stepped back with no mark

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A cut-off site lost its disk, and with it a write that two of a client's watches had shown. Both went back, but only one had `sessionLost` set. If a call heard of the loss first, neither had.

**Cause.** In both clients, only the operation that let go of the lost write took note of that. The others went on with the mended session.

**Fix.** The group counts its losses, and each subscription notes the count when it is sent. A watch marks its first result from a subscription whose count is higher than it has told. A flag on each watch wouldn't do: a result that was already on its way would use it up.

**Test.** `TestAWatchIsMarkedThoughACallHeardOfTheLossFirst`, and "a watch is marked though a call heard of the loss first" in TypeScript.

**Cost.** A watch that never showed the lost write is marked too, when it next subscribes.
