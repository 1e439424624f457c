# A `SendOr` that waits until its receiver is forgotten doesn't come back

**Open.** **Found by** a developer (a model), while fixing [the wider bug](sendor-to-forgotten-group-stays.md).

**How it shows.** In the simulator, a payment leaves for a pot with a minted name, and has no outcome yet when its payer is held. The hold lasts until nothing is left of the pot. The payment is then kept as "may have run", and `tagalong failed` lists it. A cut does the same. So, by reading, does a send by a node that has yet to hear of the horizon.

**Cause.** The directory keeps what such a group took for at least an hour after its end. After that nothing tells a message that ran, and whose answer was lost, from one that never arrived. To give it back could double what it carries.

**What was tried.** A sender's own record mends [the messages that are sent under a hold](held-sendor-outwaits-its-receiver.md). No such record can mend this: the sender's state is the same whether the message or its answer was lost.

A fix exists, and was not built. A shard would keep a group's counts until each sender in them has said that it knows its last outcome. That takes an exchange with every sender of every ended group, and a second horizon for the groups that earlier releases forgot. A held sender would also put off the forgetting for as long as it is held. A mistake there doubles a payment, where today it is only kept. [A restored sender](restored-sendor-meets-forgotten-group.md) has no fix.

**Test.** `TestAPaymentThatWaitsUntilItsPotIsForgottenComesBack` is expected to fail.
