# A node that missed a rotation while it ran stayed out

**Found by** an independent tester (a model), trying to break [the fix for a node that starts](returned-node-is-locked-out-after-rotation.md).

**How it showed.** A paused edge was removed so that `rotate certificates` could end, and was taken back. It had a good join token, but got in only after a restart.

**Cause.** A node looked once, 5 s after its start, whether it needed a new certificate.

**Fix.** It asks a seed whenever it hears from no other node, after waits that grow from 5 s to a minute.

**Test.** `TestANodeThatMissesARotationWhileItRunsJoinsAgain`.

**Cost.** A node that is merely cut off keeps trying its seeds, and makes one needless request when it is back. Nodes that missed a rotation together needed [a fix of their own](nodes-that-miss-a-rotation-together-stay-out.md).
