# A message that came back before the upgrade makes a restore empty its sender (open)

**Found by** a developer (a model), reading [the fix for later ones](returned-message-empties-unlinked-group.md).

**How it shows.** Under the fourth release, a group's `SendOr` to a deleted group came back. A backup has the receiver's function, but not the sender's. `restore --overwrite` empties the sender, though no message has run between them. `--linked keep` spares it.

**Cause.** That release stored the same count for a message that came back as for one that ran. A sender whose message ran must be emptied, or it would keep what it got in exchange.

The receiver's remains could tell them apart, if it has never forgotten a sender. That is not tried. Otherwise nothing stored does.

**Test.** `TestAMessageThatCameBackUnderTheFourthReleaseProvesNoLink` is expected to fail.
