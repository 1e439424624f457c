# Answers to TLS key updates queued without bound

**Found by** an independent tester (a model), working on access.

**How it showed.** One player asked for key updates, and hardly read. A 128 MiB edge passed 200 MiB.

**Cause.** crypto/tls answers those from within `Read`. The connection queued the answers, and `outflow` charged only what the API had written.

**Fix.** `outflow` takes room for any waiting bytes that have none, or closes the connection. Tiny writes are joined, so that they take about what is counted.

**Test.** `TestWhatTLSWritesUnaskedIsHeldToThePlayersShare`.

**Cost.** A slow reader also pays for what TLS and HTTP add to its answers.
