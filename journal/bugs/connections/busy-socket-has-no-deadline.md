# A socket that never paused needed no token

**Found by** a review of the code (by a model).

**How it showed.** One that kept sending empty messages was still open after 25 s, where the limit is 10.

**Cause.** The deadline was looked at only when the socket had run dry.

**Fix.** It is also looked at between two reads. Not before the first, or a pause of the node would end sockets whose data had come in time.

**Test.** `TestASocketThatNeverPausesMustStillShowAToken`.

**Cost.** None known.
