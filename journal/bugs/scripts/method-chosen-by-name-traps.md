# A script that chose a method by its name crashed

**Found by** an independent tester (a model), whose leaderboard took the method's name from a variable.

**How it showed.** `call[up ? "topFrom" : "bottomFrom"](...)` was deployed, and then each call failed with "wasm error: unreachable". So did `request`, which had worked that way in the fifth release.

**Cause.** The build leaves out the newest imports that a script doesn't use, so that it can be deployed amid an upgrade. A string counted as a use only straight after a bracket.

**Fix.** Any string with the method's name counts, but for a `"config"` after a comma, which zod's bundle has. A name that is nowhere in the script still traps, and the stack now says why.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`.

**Cost.** A script that has such a string for another reason needs the upgrade finished. All this [has since gone](computed-name-traps.md).
