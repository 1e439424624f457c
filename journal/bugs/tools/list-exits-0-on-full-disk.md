# A command exited 0 when its output was lost

**Found by** an independent tester (a model), working on the commands.

**How it showed.** `tagalong list inventory > FILE` on a full disk wrote no name, said nothing and exited 0. So did `call`, `mint`, `token` and `credentials add`, which lost a token that is shown only once.

**Cause.** `printf` dropped the error of its write. So did the help, `bench --json` and `logs`.

**Fix.** All commands write through one `output`, which keeps its first failure and takes nothing after it. `Main` then fails the command, and says that it ran. A lost token names the command that makes another.
`logs --follow` stops at the failure. Cancelling every command at that point was rejected: `rotate admin` must still give the new token to a local cluster after printing it.

**Test.** `TestACommandFailsIfItsOutputIsLost` in `e2e`.

**Cost.** None.
