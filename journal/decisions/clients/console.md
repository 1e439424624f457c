# The console

**The problem.** Show groups following players at 1,240 nodes, from a binary that `go build` alone makes.

**No build step.** A bundled framework would mean a generated file in the repository, or Node in the build. The page is plain
ES modules, typed in comments and checked by `tsc`. Its content policy requires trusted types and defines none, so the browser
itself refuses `innerHTML`, and users' names can only be text.

**What stands for a player.** The cluster doesn't know where players are, only where their calls enter. So a cell's colour is
its calls, a dot's size is the groups owned there, and a move is a streak. Metros are hundreds of kilometres apart and 30 km
wide, so on a true map each would be a dot. Each keeps its own geography, and they are set side by side.

**Two canvases.** Cells are redrawn once a second, and only streaks at every frame. With 1,240 made-up nodes and 200 new moves a
second, in headless Chromium with no GPU on a shared machine, frames came 16.7 ms apart at the median and 25.8 ms at p99, and
the figures were up 269 ms after navigation. That was enough, so I built neither an SVG nor a WebGL map to compare.

## What the screenshots changed
- Regionals were drawn at their coordinates, and in the demo city hid three edges exactly. They serve no cell, so they moved to a row below.
- The chart showed all its history. In a real commute the seeding, at ten times the rate and mostly late, flattened the rest
  for ten minutes. It now shows one minute unless asked.
- "Moves a minute" was one second's moves times sixty. It read 23,536 just after an edge went out, where a like run averaged
  2,377. It is now a mean over the last minute.

The picture in the docs is from `up --city far-35` and `replay commute --size town --players 2500 --rate 1000 --duration 90s`.
