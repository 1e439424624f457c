# A slow reader of a cursor watch left, and joined again

**Found by** an independent tester (a model), working on attendance.

**How it showed.** A program spent 20 s on one result. `Left` ran, and then `Joined`.

**Cause.** The clients cancelled the watch before they gave a result, and opened the next only when the program came back.

**Fix.** The old watch stays open, unread, until the next has been started. It isn't kept until that has a result, since a player at her limit of watches would then get none.

**Cost.** The old watch may be sent results that nobody reads.

**Test.** The conformance story "a cursor's watch is open until the next one is".
