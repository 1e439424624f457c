# A deposed owner told a restored sender that its message had run

**Found by** an independent tester (a model).

**How it showed.** A receiver's owner was out during a restore. The restored sender later sent it a message again, was told that it had run, and dropped it. The restored receiver never got it.

**Cause.** The owner answered from its old receipt, with no quorum, as it [answered repeats](deposed-owner-confirms-undone-write.md).

**Fix.** Both answers take one path, which waits for a quorum's word.

**Test.** That entry's story holds the path, with a client's repeat.

**Cost.** A round among the voters for a message that is sent twice.
