# An export over HTTP that lacked saved writes answered 200

**Found by** an independent tester (a model), reading the change that [gathers a causal group's writes](backup-lacks-saved-causal-writes.md).

**How it showed.** With a site and its buddy out, `GET .../archive` gave an archive without their saved writes. Only a field inside it said so, which `tagalong export` and `backup` read, and `curl` and `Admin.Export` don't.

**Cause.** The API passed on whatever the owner gave.

**Fix.** It answers 503 with the node's name, unless asked with `partial=true`, as the commands do. A bulk export leaves such a group undone.

**Test.** `TestAnExportThatMayLackWritesIsGivenOnlyIfAskedFor`, and the story "a causal group is exported in bulk while both disks of a saved write are out".

**Cost.** A backup asks twice for each such group. The entry decodes the first part of an export that isn't asked for as partial.
