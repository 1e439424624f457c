# A delete that was stuck stayed so after the upgrade

**Found by** a developer (a model), while fixing [its cause](huge-counts-block-delete-and-backups.md).

**How it showed.** By reading. The fourth release marks a group as deleted though its message counts fit no frame. The fix only refused new deletes.

**Cause.** A deleted group forgot no counts, so they never came to fit.

**Fix.** One with over 16 MiB of them goes on forgetting the idle ones, by the rules of a living group, and then tells the directory.

**Test.** `TestADeletedGroupForgetsCountsThatAreTooManyForTheDirectory`. On real processes, a delete with 49 MiB of counts that the fourth release had left stuck ended 74 s after the upgrade, and a backup was then whole.

**Cost.** Nothing is forgotten during a backup, and a backup waits for such a group. So leave a few minutes after the upgrade before the next one.
