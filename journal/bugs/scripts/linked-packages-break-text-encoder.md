# Under pnpm, a script that named `TextEncoder` could not be deployed

**Found by** an independent tester (a model), who installed the scaffold with pnpm.

**How it showed.** The deploy failed with `TextEncoder is not defined`.

**Cause.** The build keeps that package from its files for browsers, and knew it by its path. The bundler gives real paths, and pnpm puts each package behind a link.

**Fix.** The package is found once, from the script's folder, and its links are resolved.

**Cost.** None.

**Test.** `TestALinkedPackageGivesItsPlainFiles`.
