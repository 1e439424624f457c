# An earlier client's resend brought a dropped write back without its causes

**Found** by a tester, with the fifth release's Go client on real nodes, in 2 of 2 random runs with deploys and wiped disks. Readers saw a client's write 319 without its 318. A run with neither had no fault.

**Cause.** Those clients keep their `local` writes, and send them again with the old answers' tokens as *receipts*. The node ignored receipts, so after a sheet was dropped, whichever of its writes a client still held ran as new ones.
The model had rejected just that design for new clients, and nobody had asked it about old ones.

**Fix.** A receipt that names a sheet demands it, as any token would. The resend waits until the sheet is merged, and is then a repeat, or stale. If the sheet is dropped it gets `session_lost`, which the client reports at its next flush.

**Cost.** Such a client no longer carries its writes out of a cut-off cell. It waits, as a new one does unless it gives up its session.

**Test.** `TestAReceiptDemandsItsSheet`.
