# Silent connections kept peers out

**Found by** a review of the code (by a model).

**How it showed.** With 512 connections open that said nothing, a node closed every peer's.

**Cause.** They took all the places for handshakes, for 5 s each.

**Fix.** The one that has been silent longest gives up its place. One that has sent its hello keeps it, or a crowd of real peers could end each other's handshakes for ever.

**Test.** `TestSilentConnectionsKeepNoPeerOut`.

**Cost.** None known. Connections that send a hello and then stop can still fill the places.
