# A message that came back before the upgrade made a restore empty its sender

**Found by** a developer (a model), reading [the fix for later ones](returned-message-empties-unlinked-group.md).

**How it showed.** Under the fourth release, a group's `SendOr` to a deleted group came back. A backup had the receiver's function, but not the sender's. `restore --overwrite` emptied the sender, though no message had run between them.

**Cause.** That release stored the same count for a message that came back as for one that ran.

**Fix.** A sender's count proves no link to a group that is deleted, or has been revived since the backup. That group's own counts must show it. If they don't, the restore leaves the sender as it is, names it, and asks for `--linked`.

**Not chosen.** To keep the sender unasked when the remains don't name it. An earlier restore may have dropped the receipt of a message that did run, and the sender would keep what it got in exchange.

**Test.** `TestAMessageThatCameBackUnderTheFourthReleaseProvesNoLink`, which failed without the fix. It used to look at the sender's archive alone, which can't tell, and now runs a restore.

**Cost.** The operator is also asked if a message did run, but its deleted receiver had forgotten the sender, had bounced its last attempt, or has had its counts dropped. A receiver that was [revived before the backup](old-returned-message-links-revived-group.md) was mended later, by asking about every link.
