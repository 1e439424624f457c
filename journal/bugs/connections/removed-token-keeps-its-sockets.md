# A removed token's sockets kept their places

**Found by** an independent tester (a model), working on access.

**How it showed.** A server's token held all 2,048 sockets of a small edge. It was removed, and they went on pinging. No player got in.

**Cause.** A socket counted as its caller's for good, once it had been welcomed. Kept HTTP connections had the same fault.

**Fix.** A socket whose token has ended is a stranger's: it makes room, pays from the strangers' budget, and its pings don't prolong it. A change of credentials reviews servers' sockets at once. A kept connection is a stranger's from a request with another token, or an ended one, until a call is admitted.

**Test.** `TestARemovedTokensSocketsMakeRoom`, `TestARemovedTokensKeptConnectionsMakeRoom`.

**Cost.** A socket must renew an ended token within two minutes, or open again.
