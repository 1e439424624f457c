# The checkers take a position that has ended for a lost write

**Found by** an audit that lasted over ten minutes, on an overloaded machine.

**How it showed.** `presence` forgets a player after ten minutes. The audit's final reads lacked those players, and it reported lost writes.

**Cause.** The audit's model had no key that ends. `tagalong check` and a replay's totals had one, with a gap, found by reading: if all of a key's writes were unanswered, and it ended between two final reads, the replicas were said to differ.

**Fix.** In both, an absence is explained by an update that nothing known has replaced, and that began a key's life ago. Two final reads may differ only by such an absence. An older update excuses no newer one.

**What else lasts ten minutes.** Request records do, but both checkers hold them only to the promised minute, and their clients repeat nothing later than that. Spare minted names are renewed by the client. A deleted key's stamp lasts 15 minutes, which `check` allows for.

**Tests.** `TestCheckerRejectsEachKindOfBrokenRecord` in `audit`, and "an unsure position ends between two final reads" in `internal/tools/check`.
