# Unfinished TLS handshakes took a node past its memory

**Found by** an independent tester (a model), working on access.

**How it showed.** 1,300 connections each sent most of a handshake message of 256 KiB. A 256 MiB edge reached about 470 MiB.

**Cause.** crypto/tls gathers a whole message before it judges it, even after the handshake. Only plain text was counted.

**Fix.** `meteredConn` counts the whole records for which TLS has given no text, and charges them to the strangers' budget past 4 KiB.

**Test.** `TestUnfinishedHandshakesShareOneSmallBudget`, `FuzzRecordCount`.

**Cost.** A client that pads its records heavily pays for that too, and may be closed while strangers fill their budget.

**Rejected.** A cap on the bytes since the last text would have to allow a record and a read ahead for each connection, which no budget would count. To charge those bytes would let strangers end honest uploads on slow links.
