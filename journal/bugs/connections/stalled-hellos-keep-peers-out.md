# Stalled hellos from many hosts kept peers out

**Found by** a review of the code (by a model). It is what [an earlier fix](silent-connections-keep-peers-out.md) left.

**How it showed.** Connections from 512 hosts, or from a peer's own address, each sent a TLS hello to the peers' port and stopped. While they went on, that peer couldn't connect to the node.

**Cause.** Until its certificate had come, a peer looked like any stranger. If newcomers could end such handshakes, a crowd of real peers would end each other's.

**Fix.** A hello carries a pass. A member's is its certificate and a signed stamp, and a joiner's is a MAC under its token's hash. A handshake with a pass takes a stranger's place. A pass counts only if its stamp is above its holder's last, so a copy wins nothing. It admits nobody: the handshake is checked as before.
Passes travel in fields that earlier releases ignore, so they need no cluster version.

A MAC would have served members too, and more cheaply. But a revoked edge keeps the hashes.

**Test.** `TestStalledHandshakesKeepNoPeerOut`, `TestStalledHandshakesKeepNoJoinerOut`, `TestACopyOfAPassWinsNoPlace` and `FuzzOnlyATruePassOpens`.

**Cost.** One more signature and two more checks for each connection. 384 handshakes run at once, not 512. Anyone on the path can read the caller's name. A node whose date went back across a restart counts as a stranger until the date has caught up, and so does a roll call. A flood of connections that outruns the reading of hellos is for a firewall.
