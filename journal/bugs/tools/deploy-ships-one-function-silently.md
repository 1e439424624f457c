# `deploy` shipped one function of a module, and didn't say so

**Found by** an independent tester (a model), who added a shop to the guide's `bag`.

**How it showed.** The test kit loaded both. `deploy` shipped only `bag`, which has the folder's name.

**Cause.** That rule is in the reference, but the command couldn't tell when it applied: to list a module's functions, it must compile it.

**Fix.** The node has compiled it anyway, and names the others in the answer's `left`. `deploy` and `dev` print them, with the flag that ships them. The rule stays, since to drop it would put code live that a studio has kept back by it.

**Cost.** None.

**Test.** `TestAModuleOfSeveralFunctionsTakesOneCommand`.
