# Long IDs among its stops barred a client from a group

**Found by** an independent tester (a model), trying to break the fix of [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md). No release has it.

**How it showed.** After seven failed writes with IDs of 8 KiB, a Go client over plain HTTP got 413 for every write to that group.

**Cause.** Its stops no longer fitted a request's head, and only an owner's answer clears them.

**Fix.** For an ID of over 256 characters, each client stops all IDs.

**Test.** The conformance story "a write carries no long ID among its stops".

**Cost.** Each such failure costs that caller's other clients a round trip.
