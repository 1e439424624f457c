# A request that an import had undone was answered as saved

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A player was put back by `import`, and the shop replayed her later order under its ID. It got 200 and a count of 510, while she had 10.

**Cause.** An import keeps the group's request records, and nothing told those whose effects it had undone.

**Fix.** A group stores the version of its last import, and the records that the archive has are moved up to it. A repeat of any lower one gets `request_expired`, with a detail that names the import and asks for a new ID.

Dropping the records, as a restore does, would let a late copy of a call run a second time. A restore has a barrier for that, and its players are away.

**Test.** "An undone request isn't answered as saved" in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** An import writes all of its archive's records, and a repeat reads one more key. It needs cluster version 7.
