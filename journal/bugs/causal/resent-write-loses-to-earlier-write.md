# A resent local write was overwritten by an earlier one

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Two puts overlapped. The first was saved at a site and its neighbour, and the second was `local`. Both nodes were cut off, and the player moved on. After the cut the first put won everywhere.

**Cause.** Only its order tied the second write to the first, since its session was older than the first's answer. A kept write is sent again with its session and no order.

**Fix.** The tokens of writes that are saved while a later one is under way join the session that the later one is kept with. A kept write that is refused hands its session to the next.

**Test.** `TestAKeptWriteFollowsOneThatWasSavedBesideIt`, and "a kept write follows one that was saved beside it" in TypeScript.

Keeping the order itself would not do: a write that it names may be forgotten, or refused when sent again, and the kept write would be out of turn for good.

**Cost.** Such a write can't be saved elsewhere until the earlier one has spread. Go merges one more token for each overlapping causal write.
