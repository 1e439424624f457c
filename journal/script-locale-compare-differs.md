# A script's `localeCompare` differs from Node's

**Found by** an independent tester (a model), comparing scripts with Node. It is open.

**How it shows.** Names sort as `Zoe, alice, bob`, where Node gives `alice, bob, Zoe`. Options are ignored, and `toLocaleString` doesn't group digits. Nothing throws.

**Cause.** The engine has no tables of locales, which the language allows.

**Open.** No fix was built. To throw would stop released scripts that sort lower-case IDs rightly. The host could collate, with tables that every node must then share, or replicas that run different releases would disagree.

**Test.** `TestAScriptSortsByLocaleAsNodeWouldOrFails`, expected to fail.
