# A module within all limits took a node past its memory

**Found by** an independent tester (a model), working on the sandbox.

**How it showed.** A module with 45,000 unused function types took an edge of 256 MiB to 308. Forty small modules with tables of 200,000 entries did the same.

**Cause.** Only function bodies stay in the compiler's process. Types and tables are built in the node, whose estimates counted neither, and which kept 24 modules open whatever their size.

**Fix.** A module may have 10,000 types with 100,000 parameters and results. The estimates count tables and types, for spare instances and a method's own too. The 24 stay open only while they are of the usual size.

**Test.** `TestAModuleWithTooManyTypesIsRefused` and `TestModulesWithLargeTablesArePutOut`.

**Cost.** Images have new fields, so each node compiles its functions again once. Only a deploy is held to the limit, so a module that is past it and deployed already keeps running, at its old price (`TestADeployedModuleWithTooManyTypesStillLoads`). Compilers emit tens or hundreds of types.
