# Work-unit budgets against wall-clock budgets

## Problem

A task has to stop somewhere. DryadOpt stops at a wall-clock time, because node costs vary too much for node counts. mplrs and
mts count nodes. CP-SAT's interleaved search counts deterministic time. We also promise that duplicate attempts change
nothing, and a timed task gives a different output on every attempt.

## Options

`bench/rounds` on the real pricing tree of docs/design/rounds.md: 20 worker-hours, 400 workers that differ 2x in speed.
`--wall-clock-budgets` scales each attempt's budget by its machine's speed. The simulation's 0-10% noise per attempt remains,
which a real timer would absorb, so the one-task row understates a timer by about 4 points.

| Budget | Tasks per slot | Efficiency | With slow and killed workers | Digests with and without faults |
|---|---|---|---|---|
| Work units | 1 | 59.8% | 40.4% | equal |
| Work units | up to 10 | 95.6% | 86.9% | equal |
| Wall clock, no speculation | 1 | 80.5% | not run | |
| Wall clock, no speculation | up to 10 | 96.4% | 91.2% | different |

With wall-clock budgets and speculation, the run stopped in round 3 on the framework's checksum comparison, as it should.
Work units need the scheduler's help: without speculation and speed-aware dispatch, the faulty cluster reached 20.6% and its
p99 round was 4.9 times a clean one, against 1.17 with them.

## Decision

Work units. They cost 1 point on a healthy cluster and 4 on a faulty one. They give equal digests under faults, the comparison of
duplicates, and the replay that `verify --full` needs. Node counts would not do: a bound-tree node takes 50 ns and a main-tree
node up to seconds.

## Task sizes

The number of waves matters more than anything else here. On 100 workers, real pricing tree and synthetic tree:

| Waves | Last task, as a share of the round | Efficiency |
|---|---|---|
| 6 | 8% | 91.4%, 88.2% |
| 8 | 3% | 95.1%, 92.1% |
| 10 | 1% | 96.3%, 93.5% |

Raising the smallest task from 50 to 100 ms changed nothing by more than 0.2 points and saves dispatches. Capping the first task
at 20% of the round instead of 30% lost up to 1.8 points with eight waves, because the last tasks grew.

Wrong guess: a main-tree task should hold at least 50 nodes, to amortize its warm start. With 1 s nodes that is one task per
slot. In an endless search, a minimum of 8, 5 and 3 nodes gave 68%, 74% and 80%. We chose 4; the synthetic tree has no warm start
to lose, so it flatters small values. A 20-hour tree of 1 s nodes still reaches only 42%: it has 72,000 nodes, and
most of its 47 rounds are ramp-up or ramp-down.

## The clock limit

A fixed multiple of the budget would cut healthy rounds whenever `--workers` exceeds the real workers or the machine is shared.
The limit does not affect a complete round, so it may use live measurements: 60 s plus ten times the duration predicted from the
last round's speed and the present worker count. On a machine overloaded threefold, only the last round before the deadline was
cut short.
