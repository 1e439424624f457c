# A trade with an erased player kept the other's stake

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A player whose inventory was deleted accepted an offer. The trade stayed at `paying`, with the other's 1,000 coins.

**Cause.** It asked for the stake by plain `Send`, which fails for ever at a deleted group.

**Fix.** It uses `SendOr`. A returned `escrow` counts as a missing stake. A returned grant is dropped, since those goods were by then the erased player's. The field, the mailbox and the raid boss drop such messages too. The shop's stays among the failures, since money was paid. So does the sample trade's, whose timer gives the stakes back.

**Test.** The story "a trade with an erased player gives the stake back" of `TestAStudiosBackend`, in both languages. `TestAnOfferToAnErasedPlayerIsNotKept`.

**Cost.** None.
