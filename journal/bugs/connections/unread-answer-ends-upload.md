# An unread answer closed a socket at its next upload

**Found by** a review of the code (by a model).

**How it showed.** A player with 8 MiB unread sent a message of over 64 KiB, and its socket was closed with 1013. No release had it.

**Cause.** Unfinished messages were charged to the same share as answers, and one with no room ends its socket.

**Fix.** They have a share of their own. The call then gets 429, and the socket stays.

**Test.** `TestAnUnreadAnswerDoesNotEndAnUpload`.

**Cost.** A player may hold that share too.
