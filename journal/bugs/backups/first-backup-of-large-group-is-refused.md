# A large group of a first-release backup was refused

**Found by** an independent tester (a model), working on backups.

**How it showed.** A group of over 12 MiB, most of it counts of senders, got "this is no archive".

**Cause.** Format 1 has a single part, and was held to the limit of one part.

**Fix.** The tools read it at any size, and send it in parts.

**Test.** `TestAnArchiveOfFormat1MayBeOfAnySize`.

**Cost.** None.
