# The Rust example read a counter of 500 as 0

**Found by** an independent tester (a model), as a lead, while comparing scripts with Node.

**How it showed.** `get` gave 0 for a counter that was stored as the text `500`, and that `add` took for 500.

**Cause.** The example decoded the bytes itself, and took any but eight for zero.

**Fix.** It uses the import `count`.

**Test.** `TestRustExample`.

**Cost.** None.
