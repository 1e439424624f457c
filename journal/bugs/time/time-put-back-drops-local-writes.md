# After the time is put back, a write at the owner drops a cut-off site's local writes

**Found by** a developer (a model), by reading. The promises named the case, and the known issues didn't. A second reader (a model) showed it in the simulator.

**How it shows.** Bob writes his key while the cluster's time is an hour ahead, and an operator then runs `time accept --back`. Ann's put is answered `local` at a cut-off site. Bob writes his key again at the owner. When the cut heals, Ann's flush gets `session_lost`. Without his second write, hers is saved.

**Cause.** His key's stamp is an hour ahead, so no ID could pass it. The owner drops that stamp, and begins a new era, which shuts out every sheet that began before. That holds for the sheets that never touched his key too.

**To try.** Shut out only a sheet that has an ID from before the jump. Nothing has been built.

**Test.** `TestASheetOutlastsATimeThatIsPutBack` is expected to fail.
