# After a failed migration, a client's old write landed last

**Found by** an independent tester (a model), working on functions.

**How it showed.** A client gave a write up while the group's migration was failing. After the rollback the write's first attempt arrived, and ran behind a later write.

**Cause.** The migration's refusal left before the check of the client's order, so nothing was fenced off. The client took it as settling the write. A missing method and a closed one did the same.

**Fix.** A given-up write is fenced off before the migration or the method is looked at, and a firm one when either refuses it. See [the owner's one order of checks](repeat-refused-after-deploy.md).

**Test.** The story "a write is given up after a deploy that would refuse it, and arrives after the rollback".

**Cost.** A firm write that a migration refuses costs a commit.
