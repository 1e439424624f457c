# A strict key that reads had shown as expired came back

**Found by** an independent tester (a model), working on functions.

**How it showed.** A bid began just before an auction's key ended, and ran on a worker. A hundred reads showed the auction over. The bid then committed, with its earlier `Now`, and renewed the key.

**Cause.** Each call took its time from the node's clock. A read beside a slow write comes before it in the group's order, but had a later time.

**Fix.** A group has a time of its own (`groups/time.go`). While a write runs beside the node, strict reads get that write's `Now`. [A new owner](expired-key-returns-after-move.md) and [reads under one ID](read-with-reused-id-sees-expired-key.md) were the same mistake.

**Test.** The story "a key ends while a slow write renews it", and its mutant.

Holding the reads would have put them behind every slow write. Running the write again could starve it, and a test of `Now` against a stored deadline can't be seen from outside.

**Cost.** A read's `Now` may lag by as long as a write waits and runs, which is 15 s at most.
