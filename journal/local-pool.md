# The local pool: slots per process

## Problem

`solve` without a cluster starts its workers itself, and an easy night should take 3 s from a cold command. Each JVM loads
gRPC and compiles the kernels for itself.

## Options

`solve --workers 8 --max-rounds 3` on 8-core AMD EPYC virtual machines with JDK 17, median of three machines. The build
was an early one, without the class archive.

| Slots per process | `bitbrains_medium_1000_0`, wall | `measured-bind5-k05`, wall | Its worker-seconds |
|---|---|---|---|
| 1 | 3.4 s | 22.4 s | 91 |
| **4** | 2.3 s | 16.4 s | 68 |
| 8 | 1.9 s | 15.5 s | 68 |

## Decision

Four, with at least two processes once the pool is full. Four has most of the gain, and a crash then stops only part of
the work. A first comparison on a loaded machine showed no difference between the three, because all of them ran into
the deadline.

## Eight slots, in one process if they fit

Once hard nights took seconds, a third of them had a round of eight tasks right after the first. Half of those tasks waited
0.45 s for the second process, which then compiled the solver again while all cores were busy. Four such nights with
`--workers 8`, geometric means on two machines:

| Processes | Wall (s) | CPU (s) |
|---|---|---|
| Two of four slots, the second on demand | 3.54, 3.20 | 16.7, 15.2 |
| The same, but the second starts after 0.4 s and warms up | 3.53, 3.23 | 18.5, 17.6 |
| **One of eight slots** | 3.22, 2.89 | 13.9, 13.0 |

A crash now stops all work for the half second of a restart. A process that hangs is killed 3 s after its lease ends, not 30 s.
Large inputs keep four slots, because the serial collector stops all of them; we did not measure eight there.
