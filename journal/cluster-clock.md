# Cluster clock

## Problem

A run's deadline has to survive a failover, a restart of all masters, and clocks that are minutes apart or are stepped
while it runs.

## Options

| Option | Failover | Outage of all masters |
|---|---|---|
| Store a wall-clock time | Moves by the difference between two clocks | Depends on which master leads |
| The leader logs the remaining time every second | Gains the election time | Not counted at all |
| Always use the median wall clock | Right, unless a clock is stepped or a master replaced | Right |
| A monotonic cluster clock, passed on in probes | Right | Measured by the median wall clock |

Only the last was built, since each of the others fails a required case by construction. The masters already probe one
another five times a second. The leader logs the difference between the cluster clock and the median wall clock whenever it
changes by more than 500 ms, so a clock that was stepped before an outage does not count as part of it, and an idle
cluster writes nothing.

## Result

The masters' clocks were stepped by +4, -3 and +7 minutes. A run with a deadline of 90 s then went through a failover and a
power loss on all masters. About 68 s after its start the cluster reported 20 s of search time left, and the client keeps about
2 s for writing the result.

A step of the median clock *during* an outage cannot be told from a longer or shorter outage. An attached client enforces the
deadline on its own monotonic clock in any case.
