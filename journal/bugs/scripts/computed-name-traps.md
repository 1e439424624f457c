# A script that computed a method's name was deployed, and then crashed

**Found by** an independent tester (a model), as what [an earlier fix](method-chosen-by-name-traps.md) left open.

**How it showed.** `call[name](...)` trapped if the name was `config`, `request` or `topFrom`, and stood nowhere in the script.

**Cause.** The build left out the newest imports that a script didn't name, so that it could be deployed amid an upgrade.

**Fix.** Every supported version now has those imports, so the build keeps them all. The search for names is deleted, with its two tests.

**Cost.** A cluster below version 8 refuses any script that this command builds, and says to finish the upgrade.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, in the part "a method whose name is nowhere in the script".
