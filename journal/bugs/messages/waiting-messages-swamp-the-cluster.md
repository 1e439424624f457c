# Groups with a waiting message took all of a cluster's cores

**Found by** an independent tester (a model), working on the system's limits.

**How it showed.** 30,000 groups each had one message for a board that was cut off. With no calls to them they caused 220,000 messages a second, and most other calls were late.

**Cause.** A group's wake was the only way in which it tried again. So it woke every second, and each wake was a prompt write at all its voters, though only the time of the next wake had changed.

**Fix.** A group whose attempt finds no place, or has no outcome, waits in line for that receiver in its owner's memory, and is called up when a place is free. The stored wake is then only for an owner that stops. It is put off by three times as long as the messages have waited, up to 30 s, but not past a request's deadline or a hold's end. A wake that changes nothing else is written lazily, and a new owner sends at once.

**Test.** The story "groups whose messages wait cost little, and send once they can": 40 groups made 1,200 writes in 30 s.

**Cost.** If an owner stops while messages have been waiting, and nobody calls the group, they go on after up to 33 s, where it was 4 s. Messages that have waited under a second go on as soon as before.
