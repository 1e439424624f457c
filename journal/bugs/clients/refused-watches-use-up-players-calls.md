# Retries of refused watches used up a player's calls

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player opened 400 watches, of which an entry holds 120. Most of its calls to another group then failed as `overloaded`.

**Cause.** Each refused watch tried again about once a second, for ever, and each try counts as a call. In TypeScript and C# a watch that the standby had taken also went straight back to the full entry.

**Fix.** Refused watches wait in one queue for each client. Five a second leave it, and two more for each that is served, so a game server's thousands are back soon after an overload. A watch doesn't go back by itself to an entry that had no room for it.
Ending such watches with an error was rejected: an entry's passing overload has the same code.

**Test.** The conformance story "refused watches are tried again at one pace".

**Cost.** The first retry of a refused watch comes after 200 ms, where it took 32.
