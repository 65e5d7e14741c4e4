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

## Large dense nights lost their short run

The final timing of the commands showed a regression: 10,000 uniform VMs at 20 per host took 20 s and 54 worker-seconds, where
0.1.0 took 3.5 s and 0.5. The opening gave local search 0.2 s at that size, about half of what it needs, and the night then paid
for an LP and a round of dives. We had tuned the opening at 1,000 VMs only.

| Design | Of 12 nights with 10,000 VMs at 12 to 25 per host, proven in round 1 |
|---|---|
| 0.2 s of local search | 2 |
| 0.5 s, in proportion to the size | 4 |
| 0.2 s, then a restart with 1.5 s if the gap is within 1% (f489f40) | 5 |
| 1.2 s on every night | 7, but the LP of a hard night loses a quarter of its round |
| 1.7 s in one search, from 12 VMs per host on (kept) | 8 |

A restart loses the state of the search, which is why it gains less than the same work in one piece.

## On 400 real cores

[figures-0.2.0.md](figures-0.2.0.md#an-open-night) has the figures. We expected the simulated 88% to 93% utilization and measured 62%, and
46% under kills. The simulation divides every slot into decreasing tasks. The planner does so only for the root LP and backtracking
dives, and recombination and the staged dive, which hold three quarters of the slots, run one task each.

- Filling the idle time with short recombination tasks would raise the utilization of a clean run. We did not build it: 400 workers
  already end where 32 do on that night, so it would only spend more, and a lost staged dive would still be retried whole.
- Not tried: a staged dive in several short stages per round, and a round that ends without its last few heuristic tasks, which
  needs a rule that keeps digests independent of faults.
- Rounds widen by a fixed factor, whether or not the last width helped. On the shared cluster, a night that 8 workers prove in 14 s
  planned 790 root LP tasks in round 5, got a small share of the slots, and was still open after 90 s. Widening by measured use is the
  next thing to try.
