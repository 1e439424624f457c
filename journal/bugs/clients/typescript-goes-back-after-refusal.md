# The TypeScript client went back in time after a refusal

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A spend in a causal group was refused with "only 0 held". At the next entry the same client read 5.

**Cause.** A refusal shows state, so it brings a token. The client read that only for `session_lost`.

**Fix.** It reads the token and the level of every error, for calls and watches, and takes them in as the Go client does.

**Test.** "a refusal's token joins the session".

**Cost.** None.
