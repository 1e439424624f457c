# A session that was stored after a flush could fit no site

**Found by** a developer (a model), while fixing [flush-leaves-session-that-no-site-serves](flush-leaves-session-that-no-site-serves.md).

**How it showed.** A player at a cut-off edge had seen a neighbour's local write. Its app flushed, stored the session, and restarted. Every entry gave it `session_behind` until the cut ended.

**Cause.** A running client sends the flush's token only to other entries. A stored session was one token, which had both parts.

**Fix.** The stored text keeps the flush's token apart, and marks it by repeating it as a receipt. Entries and older clients read that as before. A client with no session for the group sets the token aside again.
It doesn't know which entry was the site, so it tries an entry that is behind the other way. Either form demands all that the player has seen.

**Test.** The conformance story "a session that is stored after a flush fits its site, and others".

**Cost.** The first call at the site takes a second attempt.
