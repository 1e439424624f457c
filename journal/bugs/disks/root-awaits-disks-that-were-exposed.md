# After a power cut, the root waits for good for two disks that have been exposed

**Found by** a tester (a model), with five regionals as processes. It cut the power during a drain, and put two regionals' folders back. In 2 of 9 runs the root never answered again, though three of its five voters were sound.

**Cause.** A voter among five first surveys the others. An empty disk answers no poll until the root has retired the last, so the root's survey did without a voter whose *first word* had come from an empty disk.
But an old disk may vouch for its peers before one of them exposes it. It then starts empty, and was awaited.

**Fix.** The survey does without a voter whose *last frame* came from an empty disk. It still needs all the others then, and every regional's word on the config.
That is no less safe: the node could have started empty at once. It is also stricter in one case, since a volume that was only missing is polled again once it is back.

**Test.** The story "the power is cut, and two of five regionals vouch and then lose their disks".
