# A restored `SendOr` to a forgotten group doesn't come back

**Open.** **Found by** a developer (a model), while fixing [the wider bug](sendor-to-forgotten-group-stays.md).

**How it shows.** A group is saved with a payment to a pot that has a minted name. The pot ends and is forgotten, and the payer is restored without it. The payment is kept as "may have run", and `tagalong failed` lists it.

**Why no fix exists.** Take two histories with the same backup. In one the pot then takes the payment, and passes it on to a winner, who spends it. In the other the pot ends first. In both the payer's cluster is then lost, or nothing is left of the payer and the pot, as the docs promise of minted names. The restore sees the same file and the same cluster. To give the payment back doubles it in the first history, and to drop it loses it in the second. Only a record of every such message, kept for good, would tell them apart, and a backup can't hold what happened after it.

**Test.** `TestARestoredPaymentThatAForgottenPotNeverTookComesBack` is expected to fail. The story "a payer is restored with a payment that a forgotten pot has taken since" has the other history.
