# A change of level is refused while one first seat is out (open)

**Found by** the review of lists and backups, and stated in the docs.

**How it shows.** A function has had names minted and has no groups. A deploy that changes its level gets `no_quorum` while any node of those names, or any regional, is out.

**Cause.** One first seat that lacks the notice of the change can begin a group at the old level. The others follow an owner without asking whether they would have begun it.

**What was considered, and not built.** Most of each set's word would do if a seat that has the notice refused to follow an unlisted newborn. But the one that began it keeps its seat, and any later roll call enters that group, at the old level, since it can't tell
a birth that never committed from one that did.

A fix exists while most of each set answers. The seats would be fenced by the notice, as they are by lost disks, and the name born again in [generation 1](../../../docs/internals/minted-names.md#birth-on-other-voters). But the directory would also have to refuse a roll call's entry at an earlier level, and a silent regional be kept from bearing groups when it returns. A mistake there would lose a write. The refusal loses nothing, and the code can be deployed under another name.

**Test.** `TestALevelChangesBesideAnEdgeThatIsOut` is expected to fail.

**Narrowed later.** The change asked once, so it failed whenever any of those nodes was out, which in a large city is nearly always. It now asks the silent ones again for 15 s, and each need be heard only once (`TestALevelChangesThoughSomeFirstVoterIsAlwaysOut`).
Fixing a function's level at its first deploy was weighed, and not done. It would turn a rare refusal into a certain one, for a newcomer too who changes the scaffold's level under `dev`. And a restore must still replay the changes of level in old backups, so the code could not go.
