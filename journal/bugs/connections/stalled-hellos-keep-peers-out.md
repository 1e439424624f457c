# Stalled hellos from many hosts keep peers out (open)

**Found by** a review of the code (by a model). It is what [an earlier fix](silent-connections-keep-peers-out.md) left.

**How it shows.** Connections from 512 hosts, or from a peer's own address, each send a TLS hello to the peers' port and stop. While they go on, that peer can't connect to the node.

**Cause.** Until its certificate has come, a peer looks like any stranger. If newcomers could end such handshakes, a crowd of real peers would end each other's.

**To try.** Have a hello carry a proof that only members can make, and keep places for those.

**Test.** `TestStalledHandshakesKeepNoPeerOfTheirOwnAddressOut` is expected to fail.
