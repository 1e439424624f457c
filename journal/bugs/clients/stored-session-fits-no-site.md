# A session that is stored after a flush may fit no site

**Found by** a developer (a model), while fixing [flush-leaves-session-that-no-site-serves](flush-leaves-session-that-no-site-serves.md).

**How it shows.** A player at a cut-off edge has seen a neighbour's local write. Its app flushes, stores the session, and restarts. Every entry gives it `session_behind` until the cut ends.

**Cause.** A running client sends the flush's token only to other entries. A stored session is one text, which has both parts.

**Not fixed.** Without that token, a player who had seen no neighbour's write could no longer leave. The text would have to keep the two apart, and the next client try both.

**Test.** `TestASessionThatIsStoredAfterAFlushFitsItsSite` is expected to fail.
