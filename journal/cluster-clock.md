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

## A failover before the first probe

`DeadlineTest.failoverIgnoresWallClocks` failed once on an idle machine: after a failover and a step of all wall clocks by
20 minutes, a run had 9 min 59 s left instead of 30 min. Only probes passed the clock on, and the first leader sets it
when it first reads it. The test created a run, committed a round and stopped the leader within one probe interval of
200 ms. Both followers then had the deadline but not its clock, and the next leader took the failover for a restart of all
masters. The same window followed every full restart, and it stayed open for as long as the followers' probes failed.

| Option | Why |
|---|---|
| Probe more often, or wait for a probe before the first write | The first only narrows the window. The second blocks writes while a link is cut in one direction |
| Every master sets the clock from the median at its start | A follower does not know whether its recorded skew is current |
| Every Raft request carries the sender's clock (built) | A master that holds a deadline has received its clock, by construction. About 7 bytes per request |

A request has no round trip to measure its delay, so it only sets a missing clock, and the next probe of the leader corrects
it. A probe now also reaches the clock before it can end a master's recovery; the order was the reverse.
`failoverBeforeTheNextProbeIgnoresWallClocks` removes the clock from all probe replies. Before the change it lost the 20
minutes as well.

## Result

The masters' clocks were stepped by +4, -3 and +7 minutes. A run with a deadline of 90 s then went through a failover and a
power loss on all masters. About 68 s after its start the cluster reported 20 s of search time left, and the client keeps about
2 s for writing the result.

A step of the median clock *during* an outage cannot be told from a longer or shorter outage. An attached client enforces the
deadline on its own monotonic clock in any case.
