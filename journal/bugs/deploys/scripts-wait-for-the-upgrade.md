# No script, and no module of several functions, can be deployed amid an upgrade

**Found by** a tester (a model), on a cluster of the fifth release whose nodes had been upgraded, before `upgrade finish`.

**How it shows.** The new `tagalong deploy` refused every TypeScript function, and every module of several functions. The upgrade needs that command for its gate, and may take hours, so a hot fix needed the old one.

**Cause.** The scripts' runtime imported `config`, which the fifth release lacks, whether or not the script read any. And one write for several functions is new too.

**Fix.** A bundle gets that import only if it takes a property named `config`, much as it gets `URL` only if it names that. Any token of that name would be simpler, but zod has a function `config`.
A script that computes the name, and never spells it, crashes there. Until the upgrade is finished, a module's functions go live one after another, as they did before.

**Since then** every supported version has those imports, and [the build keeps them all](../scripts/computed-name-traps.md).

**Test.** `TestNodesOfTheLastReleaseRunAModuleOfNewScripts`.
