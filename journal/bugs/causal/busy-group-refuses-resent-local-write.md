# A very busy group refused a local write that was sent again

**Found by** a tester (a model), as what [the fix for short-lived records](../serving/short-lived-records-refuse-late-calls.md) left.

**How it showed.** A cut-off site took a `local` write, and then lost its disk. The client sent the write again under its old ID. A group with over 50,000 request records, which takes about 85 writes a second, answered 410 `request_expired`, and the write was gone.

**Cause.** A group can't tell a forgotten ID from one that it has never seen. So once it has sealed a lost site's stream, it puts off forgetting for ten minutes. One with over 50,000 records cut that to 8.5 s.

**Fix.** The seal stores the lost site's pin, which holds for ten minutes, or until the group has 2,000,000 records. That is half the count at which it begins to refuse IDs.

**Test.** `TestAVeryBusyGroupTakesALocalWriteThatIsSentAgain`. It plays the group's state alone, with no cluster.

**Cost.** Cluster version 7, and ten minutes of records. A site that had [already lost its pin](long-absent-site-loses-resent-write.md) leaves none, so its resends are kept for an operator.
