# Importing one player doubled or lost traded items

**Found by** a reviewer (a model), reading the manual.

**How it showed.** A player who had given an item away since the backup got it back, and the receiver kept it. Only the manual warned of that.

**Cause.** An import replaces one group, and never looked at its dealings.

**Fix.** The owner refuses it if the group and the file differ in their message counts, unless the operator gives `--despite-messages`.

**Test.** `TestOnePlayerIsNotImportedAcrossATradeUnasked`, and a story with a mutant.
