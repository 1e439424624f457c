# A recovered group takes a message that never ran for one that has

**Found by** an independent tester (a model), trying to break `recover`. It is fixed.

**How it shows.** A message fails, and is tried again. The replica that survives has missed the later attempts. After `recover` the message is gone: it has not run, and `failed` doesn't list it. That happened in 3 groups of 3.

**Cause.** A receiver keeps only the number of a sender's last attempt, and says of any lower number that it has run. That is true while the sender's count never goes back. The recovered sender used a number again.

**Fix.** A group that goes back keeps all its waiting and failed messages as "may have run", as an import does with those of another history. `failed` lists them, and each goes again only by its ID. New messages are numbered by the clock, so they lie above the lost ones.
Requests to endpoints go on, since an endpoint keeps no count and must bear repeats. So do a group's messages to itself, whose two counts have gone back together.

**Not chosen.**

- Raising the count to the clock. Nothing would vanish, but every message whose answer was lost would run twice, unasked.
- Doubting only the failed messages. One that the replica holds as new may have failed later, and been passed.
- Having the receiver answer "unsure" only if it has seen so high a number. That would spare the operator the messages that never left, but takes a new field in every delivery, for a rare event.

**Test.** The story "a group is recovered with a failed message, whose later attempts it has forgotten".
