# A message was passed after one failure

**Found by** an independent tester (a model), working on functions.

**How it showed.** Behind a message that was kept as failed, another was refused once, and the next passed it 4 ms later.

**Cause.** Behind other failed messages the 30 s counted from the sending, so that a stream of bad ones couldn't add 30 s each. They could be over before the first try. A round of retries also let a new message pass one that was still in its hold.

**Fix.** Every message holds up the rest through its eight attempts, and through a round. Any budget for the pair would break the order somewhere, so time gives way.

**Test.** `TestEachFailingLetterHoldsUpThoseBehindIt`. The test of a long round now gives each of its four letters its hold.

**Cost.** Each bad message delays its pair by 32 s. A test showed that the backlog could then fill the sender, so while a second bad message holds up the rest, those count toward the 2 MiB for one receiver.
