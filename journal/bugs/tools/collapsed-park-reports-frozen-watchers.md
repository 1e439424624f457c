# A collapsed park reported two frozen watchers, and unsaved writes

**Found by** a developer (a model), once, at 4ac7e012. The run's record was not kept.

**How it showed.** Two watchers never saw their raid's last hit, and some `local` writes were unsaved 30 s after the faults. The generator was a second behind, and had refused itself 130,000 connections.

**Cause.** Not found: neither showed again. We played small parks on too few cores: seven with that release's nodes and generator and a low limit on open files, which were 9 to 58% on time, and four with today's, at 0.5 to 52%. Every watcher saw its last hit, and no write was left unsaved.

The likeliest cause of both is a phone that had no connection. In six of the seven runs the phones still held all their files, or all but ten, when the faults had ended. Dials were then refused, and a phone with no socket can neither watch nor flush.
The flush had a second weakness: phones took turns, and all shared one limit of 30 s.

We also read the watch's path, in the client and the node, for a lost notice. A held read is run again after 10 s whatever has changed, so that could freeze a watch for 10 s, but not for the 30 s and more that the run waits. We found nothing that would.

**Fix.** A run that lacks a file [now fails for that](replay-hides-its-own-lag.md), and phones flush together. A watcher that is behind now makes a read of its own, and the report gives the answer.
That tells a frozen watch from a timer that never ran and from a phone with no connection, should it happen again.

**Test.** `TestACrowdRaidsInAParkOverTLS` requires every watcher to see its last hit. No test has the collapse.
