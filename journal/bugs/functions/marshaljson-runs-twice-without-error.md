# `MarshalJSON` ran twice, though nothing had failed

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** A `MarshalJSON` drained a reader. The stored text had an empty body, which was the result of a second run.

**Cause.** When the host declined a part of a value, such as something odd inside an `any`, the guest took that for a failure, and had the library encode the whole value again.

**Fix.** A decline is told from a failure, and the library gets only the declined part. A function must be built again.

**Test.** `TestAMarshalerRunsOnceThoughTheHostDeclinesALaterPart`, with an interface, a large map and deep nesting.

**Cost.** None.
