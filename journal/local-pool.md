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
