# A traveller who is handed over late goes unchecked

**Found** by a developer (a model), by reading.

**Cause.** A traveller takes the ledger of its writes along. If the next part had not unpacked that by the end of the game, or it could not be posted by then, nobody read those groups back. Only the counts of travellers handed over and taken in would differ.

**Fix.** A part goes on posting for 15 s after the end, and fails the run if it can't. Before its last final reads, each takes in whatever luggage is left.

**Test.** `TestLuggageThatComesAfterTheEndIsStillChecked`.
