# A machine's stale watermark passed an old copy for whole, and a saved write was lost

**Found by** a maintainer, who followed a lead from [an old folder at its own path](old-folder-at-its-own-path-resumes-sealed-stream.md). It was shown in the simulator.

**How it showed.** A node's volume moves to a second machine, and the first isn't booted. There it is a causal site, and takes a `Saved: yes` write that only one buddy shares. A copy from before that write is then started on the first machine, while the buddy is out.
The stream was sealed without the write. A folder that is copied between two paths of one machine is the same case.

**Cause.** The first machine's [watermark](../../decisions/outages/watermark.md) named a run that the copy held in full. Nothing asked whether the disk had had later runs. So the start was no break: it kept the lineage of the second machine's run, and could end that run's streams by its word alone.
For the same reason its seats among five were not surveyed, and a copied folder's farewell was honoured.

**Fix.** A watermark counts only if it names the disk's last run, or the run that the last began from, as its farewell shows. The second is a kill in a start, before any frame has left. Any other is like no watermark.

**What the lead had supposed.** That the folder which stayed at the first path loses such a write. It doesn't: the run elsewhere begins a lineage of its own, and the old folder holds every write of the streams that it may end.

**Test.** The story "a site's volume moves, and a copy from before such a write is started on the first machine", with the mutant "watermark speaks for a run elsewhere". `TestOnlyTheWatermarkOfTheLastRunKeepsALineage`.

**Cost.** A volume that comes back to an earlier machine starts as after a boot, as it does on any other machine.
