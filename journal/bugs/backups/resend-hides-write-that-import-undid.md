# A resend hid that an import had undone the player's write

**Found by** an independent tester (a model).

**How it showed.** A local write was merged while its app was suspended, and an import undid it. The app's resend was answered as saved, and its reads then lacked the write with no error.

**Cause.** That of [the undone request](import-keeps-undone-request-ids.md): the record outlived its effects.

**Fix.** The same. The resend is refused, so the client doesn't take the write for committed.

**Test.** "An undone request isn't answered as saved" in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** None more.
