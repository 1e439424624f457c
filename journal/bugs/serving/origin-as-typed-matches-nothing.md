# An origin was accepted, and its page was refused

**Found by** an independent tester (a model).

**How it showed.** With a last `/`, `:443`, a space or no scheme in `origins`, every call from that page got 403.

**Cause.** Origins were compared as text with what browsers send.

**Fix.** They are spelled as browsers do when they are set. One with no scheme, or with a path, is refused.

**Test.** `TestAnOriginIsSpelledAsBrowsersSendItOrRefused`.
