# The example's trade stripped items

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A sword of level 50 was sold, and arrived as material of level 0. A bound item could be traded too.

**Cause.** The trade passed on only an ID and a number, and the receiver made up the rest.

**Fix.** `escrow` refuses a bound item, and sends the whole record, which the trade holds and hands on. Only equal items stack: another kind under the same ID becomes `sword#2`. A server's own `grant` still means more of what is held under that ID. Deploy the inventory before the trade.

**Test.** The story "traded items keep their levels" of `TestAStudiosBackend`, in both languages.

**Cost.** Messages carry the item. An item's ID may change in a trade.
