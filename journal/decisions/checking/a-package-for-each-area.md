# A package for each area of stories

The simulator's 230 test files were one package of 29,000 lines, with one `stage` of 355 methods. To play one story after any edit, all of it was compiled and vetted again.
A helper that one story needed could be named by every other, so nothing showed which were common words and which were one file's own.

## The choice

| package | holds |
| --- | --- |
| `sim` | the world, faults and seeds, as before. What stories touch is exported. Its tests are those that need every area: mutants, and the record of messages |
| `sim/stage` | the stage, with 144 methods, and every step that two areas use |
| thirteen areas, such as `sim/disks` | stories in ordinary files, the area's other tests, and its own steps as functions |
| `sim/placement`, `sim/overload` | tests and benchmarks that tell no story |

A program made the split from the types of the old package. A declaration went to the only area that reaches it, or else to `stage`, and a name was exported only if it crosses a border: about 720 do.

| seconds to one story's result, three runs on a busy machine of 32 cores | before, CPU | after, CPU | before, wall | after, wall |
| --- | --- | --- | --- | --- |
| after an edit in a story | 46 to 51 | 5 to 7 | 14 to 16 | 2 to 3 |
| after a new function in `core` | 81 to 85 | 59 to 74 | 27 to 30 | 15 to 22 |

I expected more from the second row. About 40 s of it is the node's own packages, and 21 s `sim` and `stage`, which every area needs. The area and its link are 4 s.

## What it costs

To build all the tests after an edit in `core` takes 188 s of CPU instead of 96. There are sixteen links of 1.1 s, each area is compiled with its tests and without, and even the smallest takes 2 s.
Collecting garbage less often pays for that. These are the stories of `moves`, once each, in seconds of CPU:

| | 2 threads | 32 threads | peak memory with 32 |
| --- | --- | --- | --- |
| as it was | 19.3 to 20.1 | 22.9 to 23.6 | 1.0 GiB |
| `GOGC=150` | | no gain | 1.1 GiB |
| `GOGC=400` | | 20.8 to 21.8 | 1.7 GiB |
| a ballast of 256 MiB, which was chosen | 15.9 to 17.7 | 20.9 to 21.7 | 1.2 GiB |

With the ballast, one build and run of all tests, with one take and 60 seeds, took 1,070 s of CPU, and 1,091 s before the split. Twelve takes were not timed.

`go test` runs the areas at once, each on every core. So that they don't starve the tests of real clusters, they lower their own priority on Linux. That is a precaution, and was not measured.

## Options that were not built

- **Areas of test files only** would be compiled once. But no program could import them, so the mutants' test would have to search their source to learn which mutants a story names, and `-record` would have to merge thirteen runs.
- **One runner that imports all areas** has one link, but builds every area before it plays one.
- **The stage inside `sim`** would put the stories' flags and functions into `cmd/simulate`, whose seeds would then play otherwise.
- **Each area's functions in that area.** Some add methods to `kv`, and so to its manifest. A story would then play in one way alone, and in another under the mutants' test.

## How it was checked

Both trees ran the same 1,521 tests and stories, with the same outcomes. Of the 1,872 worlds that they played, 1,869 had the same digest of frames and results.
A few differ from run to run in either tree, since they range over a map: some stories of leftover writes, and `TestAPlayerMintsOnlyNamesThatItCouldCall`.
