# After the time is put back, a write at the owner drops a cut-off site's local writes

**Fixed for sites that know the right time, and open for the others. Found by** a developer (a model), by reading. A second reader (a model) showed it in the simulator.

**How it showed.** Bob writes his key while the cluster's time is an hour ahead, and an operator then runs `time accept --back`. Ann's put is answered `local` at a cut-off site. Bob writes his key again at the owner. When the cut healed, Ann's flush got `session_lost`. That could happen at each such key's next write, for the whole hour.

**Cause.** His key's stamp is an hour ahead, so no ID could pass it. The owner takes that stamp back, which began a new era and shut out every earlier sheet.

**Fix.** A sheet names the generation of the time under which it began, and only one of an earlier generation is shut out. A site no longer settles a given-up write by a stamp that is far ahead, since the write could still run. See [the decision](../../decisions/bounded-and-causal/what-a-sheet-rests-on.md).

**What is left.** The sheet of a site that was cut off while the time was put back, or that doubted the time. Its IDs may be an hour ahead, and would replace later writes of their keys.

**What we weighed.** Letting those writes lose to any later one of their key. But a client's write may reach the owner unanswered, and its next be on the sheet, which would then lose to it. Marking each key whose stamp was taken back would save the sheets that touch none, until the floor falls too. That is left to try.

**Tests.** The last three stories in `clocks/sheets.go`, with their mutants. `TestASheetOutlastsATimeThatIsPutBackDuringItsCut` is expected to fail.
