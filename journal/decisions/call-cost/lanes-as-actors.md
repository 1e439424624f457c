# Lanes as actors

## The problem

In `flaky` at 20,000 calls/s on six edges, the busiest edge's one loop was full while its process used two cores of four. [Lanes forked](lanes-on-threads.md) only for 96 events,
by when calls were late, and each turn then waited for its slowest lane.

## The design

Each lane takes its own turns, and the rest of the node, the hub, only sorts what comes and sends what returns. A lane changes hands: it is parked, and the hub's to use,
or detached for one turn. So no queue needs a lock. [Architecture](../../../docs/architecture.md#lanes) has the rules.
