# Strangers at the peers' port could have TLS gather large messages

**Found by** a developer (a model), reading the journal and the code.

**How it showed.** By arithmetic, 512 unfinished handshakes could hold 128 MiB. It was not tried on a real node.

**Cause.** The same as [at the clients' port](unfinished-tls-handshakes-pass-memory.md).

**Fix.** A node stops reading after 24 KiB from a caller that has shown no certificate. Such a caller is also no longer offered session tickets, which failed its handshake if it took them, as OpenSSL does.

**Test.** `TestAStrangersHandshakeIsKeptShort`, `TestAStrangerThatTakesSessionTicketsIsLetIn`.

**Cost.** None known.
