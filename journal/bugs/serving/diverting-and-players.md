# Ended tokens heard of diversions, and a player could stop them

**Found by** a review of the code (by a model).

**How it showed.** A socket whose token had ended still got Divert. A player whose calls said `Tagalong-Bulk` kept a slow edge from sending its clients away.

**Cause.** Only Health was withheld. Any caller's calls in bulk counted as a load, during which a node doesn't divert.

**Fix.** Divert is withheld until the renewal too. A player's calls don't count as a load.

**Test.** `TestAnEndedTokenIsToldOfNoDiversion` and `TestAPlayersCallsInBulkStopNoDiverting`.

**Cost.** A load that is made with players' tokens may be diverted.
