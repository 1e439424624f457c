# A `SendOr` to a forgotten group neither ran nor came back

**Found by** a review (a model's) of the docs' promises, two of which disagreed.

**How it showed.** In the simulator, a group pays a pot with a minted name, hours after the pot's end. The payment is kept as "may have run", though it was sent when nothing was left of the pot.

**Cause.** A forgotten group can't say what it took, and a sender kept no record of whether a message had ever left.

**Fix.** A message that asks to come back, and goes to a name under the horizon, is stored as *unposted*. Its owner asks the directory first. If the receiver is forgotten, the message comes back. Otherwise a write clears the mark, and only then does it leave. An import clears the mark too, since the message may have left after the export. The mark needs cluster version 7.

To compare the time of sending with the name's end would have rested on clocks. A mark in memory would have been lost with each move.

**Test.** The stories "a payment is sent to a pot that is forgotten", "a pot with a spent name takes a payment, and is forgotten before its payer hears that" and "a payer is restored with a payment that a forgotten pot has taken since". It was not run on real processes, where forgetting takes hours.

**Cost.** Such a message to a group that lives on under the horizon takes a read of the directory and one more write, and [at first waited](sendor-to-overdue-group-needs-regionals.md) while that shard was out of reach. [An older message](sendor-outwaits-its-receiver.md) is still kept.
