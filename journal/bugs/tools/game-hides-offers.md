# The example game hid offers, and staked twice

**Found by** an independent tester (a model), using the pages in Chromium.

**How it showed.** Of two offers from one player, only the last was there after a reload. After 16 failed offers, a new one never showed. Enter, pressed twice or held, staked once for each press. With every node dead, the page said "12 ms away" beside a raw TypeError.

**Cause.** The mailbox had one key for each sender, and listed the first 16 by name. A click by the keyboard has no count. The last trip was kept when a call failed, and errors were shown as the client words them.

**Fix.** The mailbox keeps each offer, and lists the newest 64, with 16 of one sender at most. A key's repeats are ignored, and so is a press within 0.6 s of another. The page says that the satchel is out of reach.

**Test.** "each press makes one offer, and each offer is there after a reload", "a new offer is listed after many that have failed" and "a player is told in plain words that no node answers".

**Cost.** None.
