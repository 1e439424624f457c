# A kept write counted as saved once a deploy had made its method a read

**Found by** an independent tester (a model), reading the clients. A developer (a model) showed it on real processes.

**How it showed.** A site answered a write with `local`, and then lost its disk. A deploy had made that method a read. The client sent the write again, got an answer, and let go of it. `flush` reported nothing.

**Cause.** Both clients took any answer to a resend that was neither an error nor `local` for saved. TypeScript also sent the write as a first attempt, which a copy may answer as a read without looking for its record.

**Fix.** An answer that isn't a write's is a refusal, which `flush` and `close` report with the write's ID. TypeScript no longer calls a kept write's ID fresh. If the site's disk survives, the write counts, and nothing is reported.

**Test.** `TestFlushNamesAWriteWhoseMethodHasBecomeARead`, and in TypeScript "flush names a write whose method has become a read" and "no copy may answer a kept write as a read".

**The write itself** was then still lost, since no code could run it. Now its group keeps the resend, [as it does one that is too old](long-absent-site-loses-resent-write.md), and an operator can retry it after a rollback. That goes for a method that was removed too. The story is "a site loses its disk, and a deploy leaves its writes no method".

**Cost.** None.
