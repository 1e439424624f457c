# A request ID could arrive as another

**Found by** the developers (models), reading the clients.

**How it showed.** Over plain HTTP, the Go client's ID `" a"` arrived as `"a"`, and `" "` as none, so its retries could count twice. Over a socket they arrived whole. An ID with a line break was tried until the call's time was up. TypeScript sent each lone surrogate as U+FFFD, so IDs that differed only in those became one.

**Cause.** HTTP drops the spaces and tabs round a header's value, and UTF-8 has no lone surrogates. A node sees nothing of either.

**Fix.** The clients refuse such an ID with `bad_request`, unsent, where it can't be carried. Escaping it would have made a repeat across the upgrade a new call.

**Test.** `TestARequestIDArrivesAsItIsOrIsRefused`, and "a request ID that would arrive as another is refused".

**Cost.** A program that sends such IDs over plain HTTP must trim them.
