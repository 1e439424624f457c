# Traces from GPS loggers were misread without a warning

**Found by** an independent tester (a model), with files as hand-held loggers write them. A developer (a model) then looked for others of the kind.

**How it showed.** Hemispheres in columns of their own were ignored, so a southern track was mirrored. `095930` beside a date was a count of seconds, so a walk of 2 minutes took 70.

**Cause.** The reader took any number for degrees or seconds, and ignored every column that it had no role for.

| also misread | now |
| --- | --- |
| `0°30.5` as 30.5 degrees; `Longitude (W)` as east | read |
| `x` and `y` in metres, if small enough to be degrees: 19 of 100 public files of delivery rounds | refused, by the speed that degrees would mean |
| radians; degrees and minutes in two columns; `0012.345` without a hemisphere | refused |
| `27/01/05` and `27/01/06` as a year apart | needs `--trace-dates`, which has gained `ymd` |
| ticks of 100 ns, `YYMMDDHHMMSS`, and `1.79914E+12` from a spreadsheet | refused: a scaled Unix time must fall in this century, and have its digits |
| `HHMM`, `HHMMSS` without its zeros, fractions of a day, and seconds that start again each day | refused, or read with `--trace-times` |
| hours, minutes and seconds, or AM and PM, in columns of their own | refused |
| `O` after the longitude, which is east in German and west in Spanish | refused |
| swapped columns, or a lost sign | refused if the mended trace would begin in the city |

**Choices.** A column of `N` and `S` may be a bus's direction. So it is applied only if its name says so, or if it and its twin follow the two coordinates. Elsewhere the user is asked.
`120000, 120100` is a fair count of seconds and a fair time of day, so it is refused without a date or a leading zero. `0, 100, 200` fits both too, but refusing it would refuse most traces that are written by hand.
Speed is judged only where the unit is in doubt, since such traces may jump across a city on purpose.

**What is left.** Nothing shows that swapped columns are swapped in a trace from elsewhere, if both are within 90 degrees. A count of milliseconds or minutes from zero, under a header with no unit, is seconds.

**Tests.** `TestEveryLoggerGivesTheSameWalk`, and the three beside it.

**Cost.** A CSV file is parsed twice.
