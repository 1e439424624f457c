# A script's scan altered keys that weren't UTF-8

**Found by** an independent tester (a model), moving a function from one language to another.

**How it showed.** Go had stored two names, cut in the middle of a letter. A script's scan gave both as one key, which `get` found absent and `delete` left. A loop that pays out each entry and deletes it would pay in every call.

**Cause.** Making a string of a key replaced its bad bytes.

**Fix.** A scan, `top` or `near` throws at a key whose string wouldn't name it again. A key that a script has stored with a lone surrogate does, and is still listed.

**Test.** `TestAScriptsScanAltersNoKey`. The tester's script now stops at that refusal.

**Cost.** A key outside ASCII is encoded once more. A script can't list keys that aren't UTF-8: Go or Rust must rename them first.
