# A restore lost a message whose receiver had only refused it

**Found by** an independent tester (a model), trying to break [an earlier fix](../messages/failed-message-gets-group-emptied.md).

**How it showed.** A failed message waited in a backup. Its receiver was deployed later, and refused some retries. After `restore --overwrite` the message was neither listed nor run.

**Cause.** The restore turned the sender's count back, and kept the receiver with its higher one. A receiver took any lower number for one that had run.

**Fix.** A receiver at which every attempt has bounced bounces a lower number too, and tells the sender where to go on.

**Test.** `TestALetterThatHasOnlyBouncedStillRunsAfterItsSenderIsTurnedBack` in `state`.

**Cost.** None.
