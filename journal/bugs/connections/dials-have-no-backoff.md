# A node dialled a failing peer 25 times a second

**Found by** a reviewer (a model), who read the code for work that grows when the system is slow. It was not shown on real nodes.

**How it showed.** In a test, a peer that closed each connection was dialled every 40 ms. A peer that is too busy for its handshakes does that, and each dial costs it more.

**Cause.** The pause between dials was fixed.

**Fix.** While one dial soon follows another, the time between their starts doubles, up to a second, less a random part. Dials that succeed count too, since the connection may be dropped at once.

**Test.** `TestDialsThatKeepFailingComeFurtherApart`.

**Cost.** A peer that has long refused connections may be dialled up to a second after it is back, unless it dials first.
