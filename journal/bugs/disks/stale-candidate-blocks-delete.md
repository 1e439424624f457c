# A voter that stood in vain kept a ruined group from being deleted

**Found by** the story "two replicas have the same fault, the third lags, and the group is deleted", when [a debt](../../decisions/outages/stored-debts.md) first had that group touched.

**How it showed.** After any call to such a group, its delete got `no_quorum`.

**Cause.** The sound voter lagged, so it could never win. The damaged ones, which may end the group without an owner, passed the delete on to it all the same.

**Fix.** A replica that knows its group to be unmendable ends it before it looks for an owner.

**Test.** The story "two replicas have the same fault, the third lags and stands for a call, and the group is deleted".

**Cost.** None.
