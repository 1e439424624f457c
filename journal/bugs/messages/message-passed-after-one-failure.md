# A message was passed after one failure

**Found by** an independent tester (a model), working on functions.

**How it showed.** Behind a message that was kept as failed, another was refused once, and the next passed it 4 ms later.

**Cause.** Behind other failed messages the 30 s counted from the sending, so that a stream of bad ones couldn't add 30 s each. They could be over before the first try. A round of retries also let a new message pass one that was still in its hold.

**Fix.** Every message holds up the rest through its eight attempts, and through a round. Any budget for the pair would break the order somewhere, so time gives way: a message that is refused now may run in a second, even if the one before it got the same words for 30 s.

One case is provable, and a batch of 25 misspelt messages showed that it matters. If an earlier message has failed for 30 s because the method, the function or the receiver is missing, and this one fails so under the same version, it couldn't have run at any time since it was sent. Its 30 s count from then (`TestLettersToAMissingMethodShareOneHold`).

**Test.** `TestEachFailingLetterHoldsUpThoseBehindIt`. The test of a long round now gives each of its four letters its hold.

**Cost.** Each message that its method refuses delays its pair by 32 s. A test showed that the backlog could then fill the sender, so while a second bad message holds up the rest, those count toward the 2 MiB for one receiver.
