# A watch missed a result that only the time had changed

**Found by** an independent tester (a model).

**How it showed.** A watched read compared `now` with an auction's end. Its watcher heard of the close 8 s after a strict read had shown it.

**Cause.** A held read ran again only at a later version, or after its 10 s.

**Fix.** The owner runs a socket's held read again after about a second. If that run asks for the time, it does so every second, and answers once the result differs. Otherwise it holds the read as before. A cut-off site does the like for its own watchers.

**Test.** The four stories "time passes for…".

**Cost.** One more run for a watch that has waited a second, and one a second if it asks for the time. Watchers share those runs. A run that gives the same result commits nothing. A read that is held over HTTP names no result, and still waits for a version.

**Options.** Holding such reads for only a second is simpler, but each answer of a strict read that asks for the time is a replicated write.
