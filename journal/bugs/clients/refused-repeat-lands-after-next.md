# A repeat that failed as unknown was never settled

**Found by** an independent tester (a model), working on the clients.

**How it showed.** An app closed with two unsaved writes, and repeated them in the next cell. The first was refused, as `unknown`, and the second saved. After the cut the old site committed the first, on top.

**Cause.** A client reported a call under its caller's ID as unknown, but kept its place in the line only if one of its own attempts was in doubt.

**Fix.** Unless the group is known to be strict or bounded, such a call is called off before the next write, even if it was never sent. For that it needs its place, so it is sent during a pause for overload too.
A call counts as a repeat if its group was given a session after its ID was made, as the manual asks. An ID with no time counts as old.

**Wrong guess.** The first fix took every ID of the program's own for a repeat, and ran most such writes again. That caused [one wrong answer](write-runs-after-session-lost.md), and [refused ordinary work](refused-own-id-blocks-later-writes.md). An older test forbade it, and was changed where it should have been believed. It is back as it was.

**Test.** The conformance story "a repeat that fails is settled before the next write".

**Cost.** The write after a failed repeat takes a round trip more, and waits while a site that may hold writes is out.
