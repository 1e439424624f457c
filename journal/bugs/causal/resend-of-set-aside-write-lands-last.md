# A resend ran a kept write after its client's later ones

**Found by** an independent tester (a model).

**How it showed.** At a cut-off site a player sat on a bench and left it. The merge refused the sitting and applied the leaving. The client then sent both again, and the player sat there for good.

**Cause.** A kept write had no record, so its resend ran as a new write.

**Fix.** The merge records the refusal under the write's ID. A resend gets 422, and `flush` reports it. An operator's retry is recorded beside that, and a discard leaves it.

**Test.** The story "a client sends a write again that was refused when it ran again". The story "a client sends a kept write again" had demanded the old behaviour. It now uses a write from a retired disk, whose later ones are kept too.

**Cost.** Cluster version 7. Only an operator can now apply such a write.
