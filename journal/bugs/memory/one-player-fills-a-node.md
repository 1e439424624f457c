# One player took a node's memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** A player opened 30 WebSockets, sent Pings and read nothing. It held 656 MiB of a 512 MiB node, and every call of another player got 429. Unread results over HTTP did the same.

**Cause.** A player's share was checked only when a call was admitted. Answers were then counted by force, in the one budget that admits calls.

**Fix.** Nothing is counted by force any more. Room is taken before an answer is copied (`outflow`), from a budget for answers alone.

- A player may pass its share by one answer, or a result of 8 MiB would never fit.
- A result that finds no room is replaced by `overloaded`, with `applied: "unknown"` if the call wrote.
- What is too small to replace may overdraw by 256 KiB, which the socket's share has paid for. Past that the socket is closed.
- Large answers leave the budget's last quarter to small ones.

The first design kept one budget, with a higher ceiling for answers. But when admitted calls fill it, every answer of some size would be refused after its call had run. So calls, watches, unfinished messages and answers each have their own.

**Test.** `TestUnreadPongsAreHeldToThePlayersShare` and `TestUnreadResultsAreHeldToThePlayersShare`. `TestASocketThatStopsReadingIsRefusedFurtherResults` and `TestASocketThatStopsReadingIsDroppedInTime` take the place of a test that expected such a socket to be dropped at once.

**Cost.** Large results side by side now get 429 where they once passed the budget: about 93 MiB of them fit at 2 GiB. The budgets bound each kind of use, but their sum is more than a node has.
