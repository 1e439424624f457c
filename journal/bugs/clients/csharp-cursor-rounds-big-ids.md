# C#'s cursor watch rounded large integers

**Found by** an independent tester (a model), working on the clients.

**How it showed.** With a 64-bit cell's ID in its argument, the watch gave another cell's items from its second step on.

**Cause.** It parsed the whole argument and wrote it again, and what no `long` held became a `double`.

**Fix.** It splits the argument and each result into fields, and keeps their text. The bindings' `Codec.Any` also gives a `ulong` past 2^63.

**Cost.** None.

**Test.** The conformance story "a cursor keeps every digit, in a result of any depth".
