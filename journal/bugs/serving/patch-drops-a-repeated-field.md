# A patch with a slip in it lost a key

**Found by** an independent tester (a model).

**How it showed.** Two entries were run together, so that one object had `key` twice, and the first was deleted. An entry with no `key` was stored under the empty key.

**Cause.** `encoding/json` takes the last of two fields, and leaves a missing one empty.

**Fix.** All of an operator's JSON goes through [one strict decoder](../../decisions/clients/typed-settings.md#json), and an entry must name its key.

**Test.** `TestAnEditedDumpLosesNoKeySilently`.
