# A late import erased the writes that had followed its repeat

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** An import was given up at a paused regional, and made again at another. The player bought 500 gems. The first regional woke, and imported her once more.

**Cause.** An import had no precondition, and got its request ID only when a node read it.

**Fix.** The command first reads the group's version, and sends it along. A group stores the version of its last import, and refuses one whose sender hadn't seen that.

Demanding the same version, as a patch does, would refuse every import of a busy group.

**Test.** "A late import is refused" in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** One more request, and one more key in an imported group. It needs cluster version 7. An import whose outcome is unknown may still take effect until another has, as the command says.
