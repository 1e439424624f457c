# Some errors were plain text

**Found by** an independent tester (a model), working on limits. Another found it too, as `http-errors-in-plain-text`.

**How it showed.** A head of over 64 KiB, a bare `%` in a name and a WebSocket handshake with no `Upgrade` got plain text, with no `code` or `applied`, and statuses that the reference doesn't list.

**Cause.** net/http and the WebSocket library answer those by themselves.

**Fix.** Whatever net/http writes before it has called a handler is replaced by a problem. Libraries' handlers write through a wrapper that does the same, which covers the console's files and the profiler too.

**Test.** `TestWhatLibrariesRefuseIsAProblemToo`, on new connections and on ones that have served a request.

**Cost.** A failed TLS handshake of a client is no longer logged.
