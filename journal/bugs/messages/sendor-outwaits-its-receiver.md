# A `SendOr` that waits until its receiver is forgotten doesn't come back

**Open.** **Found by** a developer (a model), while fixing [the wider bug](sendor-to-forgotten-group-stays.md).

**How it shows.** In the simulator, a payment to a pot with a minted name is held from before the pot's end until nothing is left of the pot. It is then kept as "may have run", and `tagalong failed` lists it. A cut, or a restore of an older backup, does the same. So, by reading, does a send by a node that has yet to hear of the horizon.

**Cause.** The directory keeps what such a group took for at least an hour after its end. After that nothing tells a message that ran, and whose answer was lost, from one that never arrived. To give it back could double what it carries.

**Fix.** None was built. A shard could keep the counts until each sender has said that it knows its last outcome. That wouldn't cover a restored sender, or a group that an earlier release forgot. To keep the counts for good would undo what minted names are for.

**Test.** `TestAPaymentThatWaitsUntilItsPotIsForgottenComesBack` is expected to fail.
