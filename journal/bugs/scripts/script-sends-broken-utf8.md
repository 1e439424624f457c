# A script sent half an emoji as bytes that aren't UTF-8

**Found by** an independent tester (a model), working on scripts.

**How it showed.** A text that was cut inside an emoji reached an endpoint with the bytes `ED A0 BD`. Node sends U+FFFD.

**Cause.** The engine encodes a lone surrogate as if it were a character.

**Fix.** The SDK makes a string body well formed. It needs a new deploy. Keys stay as they are: a script reads such a key back exactly, to replace the half would merge different keys, and to refuse it would freeze those that are stored.

**Test.** `TestAScriptSendsHalfAnEmojiAsNodeWould`.

**Cost.** One pass over the body.
