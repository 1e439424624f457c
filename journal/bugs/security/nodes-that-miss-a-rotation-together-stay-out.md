# Nodes that missed a rotation together stayed out

**Found by** a developer (a model), as the cost of [the fix for one such node](running-node-stays-out-after-rotation.md).

**How it showed.** Two edges were cut off together, removed so that `rotate certificates` could end, and taken back. They had good join tokens, but got in only after a restart.

**Cause.** A running node asked for a new certificate only if it heard no other. These two heard each other.

**Fix.** It also asks when a peer has refused it since it last looked.

**What wouldn't do.** Asking whenever the root is out of reach. Every edge of a metro that is cut off would then press on its seeds.

**Test.** `TestNodesThatMissARotationTogetherJoinAgain`.

**Cost.** One needless request after a connection that TLS has ended for another reason.
