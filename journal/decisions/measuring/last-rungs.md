# A metro amid three troubles, and the full size

[The last tries](rungs-again.md) left two things unshown: a metro that loses a regional at its peak, and the full size itself.

## A metro amid three troubles

**The question.** Do the promises hold at 400 edges through a regional's power cut, 20,000 forced moves a minute and a backup, all in one run? The first such run failed on regionals of 3 cores, and its report was lost.
One machine holds 32 edges at this load, and its regionals have a twentieth of a metro's seats each, so it can't say. The full size is played only after this.
