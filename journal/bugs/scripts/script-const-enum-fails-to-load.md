# A script with a const enum no longer loaded

**Found by** an independent tester (a model), trying to break [the fix for constants that are read early](script-constant-before-its-definition.md).

**How it showed.** A deploy was refused with "Item is not initialized", if a member of a `const enum` was made from a constant or from another file's enum.

**Cause.** That fix took `const enum` for a constant, and declared it by `let`. The bundler defines an enum in terms of its own variable.

**Fix.** An enum keeps its `var`.

**Test.** `TestBundlingKeepsEnumsAndHoistedFunctions`.

**Cost.** None.
