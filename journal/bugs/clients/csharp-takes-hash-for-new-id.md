# The C# client took a hash for a new UUIDv7

**Found by** an independent tester (a model), trying to break the fix of [refused-own-id-blocks-later-writes](refused-own-id-blocks-later-writes.md).

**How it showed.** A game server whose request IDs were 32 hex digits repeated an unsaved write. It was refused and not called off, and later landed on top of the next.

**Cause.** The client parsed IDs in any form that .NET knows, and didn't check the variant. One hash in 16 read as a date far ahead, so it was no repeat.

**Fix.** It takes only what a node takes for a UUIDv7.

**Test.** The conformance story "an ID that only looks like a UUIDv7 counts as old".

**Cost.** None.
