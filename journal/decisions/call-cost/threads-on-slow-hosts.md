# Threads on slow hosts

## The problem

In the district, with each edge and its generator on a virtual machine of four cores, the hosts stole 15 to 20% in short stalls. So any wake-up could take milliseconds.
With [lanes on threads](lanes-as-actors.md) it was 74.2 and 75.0% on time, at about 1,020 µs a call. With one core for each node, and so no threads, it was 83.0%, at 807 µs.
The hottest edge was 42% on time on 0.92 cores, against 74% on 0.61. Middling edges took threads too.

Threads began once turns lasted for 55% of the time. But a turn also lasts while its thread has no core, and a loop at 55% is far from full: its turns grow, and each call then costs less.

## The rule

Turns count only up to the CPU time that the process has used, and threads begin at 80% of a core.
