# The search and the bound for host types

## Problem

Release 0.7.0 planned a mixed cluster as its smallest host, and called that optimal. Every part of the solver assumed interchangeable hosts: one capacity vector in the
pricer, one threshold in a certificate, and a branching that never selects a host. [docs/design/host-types.md](../docs/design/host-types.md) describes the result.

## How the numbers were measured

All runs are of the search alone, without the migration phase, on the in-process backend with 8 slots. Its clock counts work units, so "seconds" are planned seconds of the
slowest slot, and they repeat exactly. The machine had two to three times as many busy threads as cores, so no wall time is reported. Each figure is one run with seed 1, on
nights of `bench/generate`. The `-rules` nights have 26 to 76 host types, because labels and allowed hosts split the 2 to 5 sizes.

## The certificate

| Option | Outcome |
|---|---|
| Fillers on K chosen hosts, with the existing certificate | Not built. It refutes one selection of hosts, which is the best only for nested sizes without restrictions |
| One price cut with a threshold for each type | Kept. For the host count, the best counts under one cut are the hosts with the highest thresholds |
| Several cuts and a tree over the counts | Kept. A prototype needed it for 5 of 24 nights when minimizing watts, and for none when minimizing hosts |
| That tree alone, to combine cuts | Dropped. The prototype's tree exceeded 200,000 nodes at 60 types. A sum of cuts by the duals of an LP closes the root in one step, also at 1,832 types |
| Branching on counts in the packing tree | Not built. It would give every node one cut, but changes the main tree's steps in both checkers |

Volume cuts list weights and restrictions instead of prices, so round 0 stays small and needs no search.

## The search

A prototype had its own LP master, and placed a chosen count vector by giving each host a filler item. That reuses the dive unchanged, but needs an outer loop over count
vectors, and its LP is degenerate whenever the vector is feasible. So the host type became a field of the pattern instead, and the master got one row for each type. The counts
then come out of the dive, and recombination, the staged dive and the whole escalation needed no change. The two were not compared on the same nights.

On 17 instances with identical hosts, from 40 to 1,000 VMs, the last state digest and the node count equal those of 0.7.0.

The objective jumps where the first host is added. One LP with a penalty for added hosts cannot price both sides, since the unused existing hosts outweigh a fraction of the
penalty. So a round works on one side, which the incumbent selects. With 85% of the hosts of 14 nights, 4 of which then need added hosts, all 14 were proven within 2.3 s.

### Steps that mattered

| Change | Before | After |
|---|---|---|
| An unfinished tree falls back to a lower target, instead of doubling its own threshold's margin; proofs get four times the LP's work; five of six provers merge restrictions | `cloud-noise-t5-rules`, 3,000 VMs: bound 382 after 8.9 s of a 10 s run | 5.7 s of a 40 s run |
| The LP guides the search after 40 iterations instead of 20, measured together with the row above | `dedicated-overhead-t4`, 3,000 VMs: open after 10 s. `vps-resident-t2`: 9.7 s | 3.8 s and 4.4 s |
| Host selection has at most 30,000 shares and does not use up the budget; sequential fill for host types | `distinct-k05`, 10,000 VMs, bound 1,237: 1,299 hosts after 6.5 s | 1,247 after 8.5 s |
| Rounding fixes the host counts from the LP before it selects columns | One rounding of 1.2 s on five nights of 3,000 VMs: 261, 238, 218, 185 and 264 hosts | 254, 235, 204, 183 and 253, three of them within 0.1 s. Two other nights did not change |

The changes in one row were not measured separately.

### What failed

- **Doubling a threshold's margin** when its tree ran out of work, as the move bound does. The margins reached 3% to 17% of a host while the search unwound, on types with a hundred
  hosts, so the cut proved nothing. It stays for envelopes of at most three hosts, where a higher threshold is cheaper than lower prices.
- **One envelope for each set of accepted items.** `cloud-noise-t5-rules` had 29 to 47 trees that way, and 8 or 9 with restrictions merged. Each tree costs about as much as a merged one.
- **Letting the disjoint columns choose the mix of hosts.** With many VMs per host, few columns are disjoint, and their types are arbitrary.
- **A larger margin where the slack is ample.** On `cloud-noise-t5-rules` at 10,000 VMs, with a target of 1,293, 70% of the slack instead of 30% saved 3% of the work, and lowered the cut's
  bound from 1,300 to 1,294. That run showed that a cut often proves more than its target, which the prover had discarded. It no longer does; the results below precede that change.
- **Trusting the early LP estimate.** A short LP that ends with small steps has not covered its items yet. It gave 172.7 for an LP of 175.2 and a volume bound of 175, so no prover ran.

## Results

| Nights | Limit | Result |
|---|---|---|
| 24 mixed, 1,000 VMs, seed 7 | 12 s | 23 proven, median 0.2 s. The open one has a gap of 1 and an LP of 126.01 |
| 24 mixed, 3,000 VMs, seed 7 | 12 s | 22 proven, median 2.0 s. The open ones have a gap of 1, and LPs of 252.98 and 181.90 |
| 48 mixed, 40 and 150 VMs, before the changes above | 8 s | All proven within 0.3 s |
| 8 planted and 4 all-different, 1,000 VMs, before the changes above | 6 s | All proven, the planted ones at their optimum |
| 5 mixed, 10,000 VMs | 20 s or 25 s | 2 proven. Gaps of 0.05%, 0.43% and 1.5%. In the last, `cloud-noise-t5-rules`, the placement meets the LP, but no prover finished |
| `distinct-k05`, 10,000 VMs on 1,832 types, before the last change | 30 s | 1,244 hosts, bound 1,237 (0.6%) |

Five of the nights of seed 7 were used to test the rounding of the counts, so that suite is not entirely fresh.

## Open

- There is no pricing prover, repair or pool tree for host types, and a prover proposes only trees that it has finished.
- A certificate has at most one price cut. A second one, from the LP under a split count, would close nights whose fractional counts suffice while no integer ones do.
- With more than 128 envelopes no price cut is tried. On hosts that all differ, the LP was within 0.3 host of the volume cuts where it had settled.

## Wall time on an idle machine

The planned seconds above are those of the search alone. With 8 real workers, the moves and the proof check, fresh seeds gave the figures of
[figures-0.7.0.md](figures-0.7.0.md#mixed-hosts). The guess that the bound on hosts would be the bottleneck was wrong: 31 of 32 nights up to 3,000 VMs
were proven, but their medians were 15 s and 47 s against a target of 10 s. At 10,000 VMs, `cloud-noise-t5` ended at 1,297 hosts against a bound of 1,277,
and three of eight nights did not get a whole migration round before the deadline.
