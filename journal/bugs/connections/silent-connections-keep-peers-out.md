# Silent connections kept peers out

**Found by** a review of the code (by a model).

**How it showed.** With 512 connections open that said nothing, a node closed every peer's.

**Cause.** They took all the places for handshakes, for 5 s each.

**Fix.** The one that has been silent longest gives up its place. One that has sent its hello keeps it, or a crowd of real peers could end each other's handshakes for ever.

Connections that sent a hello and then stopped could still fill the places. So once all are taken by such, the host that has most gives up its oldest to a host that has at least two fewer.

**Test.** `TestSilentConnectionsKeepNoPeerOut`, `TestStalledHandshakesKeepNoOtherMachineOut`.

**Cost.** None known. Stalled hellos from 512 hosts, or from a peer's own address, [could still fill the places](stalled-hellos-keep-peers-out.md).
