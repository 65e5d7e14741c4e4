# An explicit strategy

## Problem

The planner inferred its phase from seven counters, one class mixed the driver's and the workers' halves of four kinds of task,
and about 40 thresholds were constants. Three new kinds of task were about to be added.

## Decision

One interface, `TaskKind`, with a weight, a plan, a run, a combination and a conclusion. The phase is stored in the hints. The
thresholds are a protobuf message with defaults, stored with the run, so `--solver-parameter` changes them without a build and a
resumed run keeps them.

The layout move and the renames kept the state digests of five recorded runs (`in-memory`, `cloud-overhead`, `database-replicas`,
`vps-resident` and `dedicated-catalog` of seed 1; 4 workers, 6 rounds). The new strategy does not, by design: we did not first
rebuild the old slot arithmetic behind the new interface, because count trees replaced it in the same step.

## The critical path of a proof

Release 0.1.0 needed at least four rounds for a hard night: local search (0.3 s), the LP (1 s), provers and dives (3 s), and the
tree. The least possible is two, since a bound tree opens in one round and closes in the next. The sequential work that
cannot be avoided is an LP good enough to round and to prove, about 0.1 to 0.3 s, and the tree twice, about 30 ms each.

Figures are from the real driver in virtual time on 8 slots, over 53 hard fleet nights of seeds 1 to 3: geometric means of the
seconds on the critical path and of the work, each with 0.3 s added.

| Change, by itself | Time | Work | Rounds |
|---|---|---|---|
| One opening task that does local search, LP, rounding and proof, on two slots | 0.66 | 1.02 | 2.13 |
| An opening budget of 1 s instead of 0.5 s | 0.72 | 1.06 | 2.06 |
| LP slices that grow by a factor of 1 / 2 instead of 1.3 | 0.72 / 0.69 | 1.12 / 1.05 | 2.25 / 2.19 |
| A first LP slice of 0.05 s instead of 0.1 s | 0.69 | 1.06 | 2.19 |
| A first step size of 0.3 instead of 0.12 (0.25 kept) | 0.63 | 0.95 | 2.02 |
| Longer pricing walks after 50 iterations instead of 20 (30 kept) | 0.64 | 0.96 | 2.09 |
| Local search for 0.02 s instead of 0.05 s (not kept: easy nights end there) | 0.62 | 0.92 | 2.09 |

Separate tasks for local search and for the LP in round 1 were not built: an easy night would wait for the LP that it does not need.

Slots that no kind wants stay empty. In the first version they went to the root LP, and a night that needed one prover for 0.2 s
paid for seven LP tasks of 0.5 s and waited for them.

Rounds widen from 2 slots by a factor of four each, so a night that ends in round 2 costs the same on 400 workers as on 8.
