# TypeScript and C# let go of the site of their local writes

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player had seen a neighbour's write at a cut-off edge, and moved on. That edge was still in reach, but every call to the group got `session_behind`. The Go client was served.

**Cause.** Both closed every link past the first two sound ones, even one that a group was tied to.

**Fix.** They hold such a link while the group has unsaved writes, is in use, or was in the last five minutes, as Go does.

**Test.** The conformance story "a group stays with its cut-off site from the next cell".
TypeScript's "kept writes make a lost session whole" had relied on the dropped link to keep its writers silent. It now cuts their connection, and asserts the same.

**Cost.** One more socket, for that long.
