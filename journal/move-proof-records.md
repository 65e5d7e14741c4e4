# Recording the steps of the proof of the moves

**Problem.** The check of a bound on moves searched every host's count tree again. At midnight that was 70% to 90% of a cold client's CPU time. In a profile of the 194 nights of up to 1,000 VMs of
`bench/generate-midnight --nights 200 --clients 1 --seed 6102`, with 1.5 million steps, the search took 75% and the verifier's rules 9%. So a check that only replays could be about eight times faster.

CPU times are single runs on a machine with more busy threads than cores, where code takes about twice as long as on an idle one. "Work" is in work units, as seconds.

## A faster search

Strong branching was 40% of the check. The guess was that hundreds of similar trees make its trials unnecessary, since they share their pseudo-costs. On nine nights, whose trees take 6.3 s of work:

| Change | Steps | Work | Kept |
|---|---|---|---|
| None | 258,000 | 6.3 s | |
| Two trials of known branchings instead of eight | 365,000 | 6.7 s | No |
| No trial if the best branching is known | 558,000 | 6.7 s | No |
| Two iterations for a trial instead of six | 280,000 | 6.1 s | No |
| Margins that cost 0.1% of each host's value | 206,000 | 5.2 s | No: that is up to a tenth of the bound |
| One task for all claims, so that the pseudo-costs are learned once | 217,000 | 5.4 s | No: a batch job could not divide it |
| Trials on a core of 128 columns, as in the other count trees | 250,000 | 5.6 s | |
| A core of 64 or 32 (six of the nights, 4.1 s before) | | 3.4 and 3.5 s | 64 |

The work is flat around the old settings, so tuning could not reach the factor that was needed.

## What to record

| Design | Bytes for a step | The search that remains | Decision |
|---|---|---|---|
| Only the branchings | About 1 | All node LPs, about half | Not built |
| The basis, from which the producer derives the duals | About 12 | A small linear system | Not built. Duals that differ in their last bit may fix other columns, and the later steps then fail |
| The steps as they are, with multipliers of 50 bits | About 70 | None | Not built |
| **The steps with multipliers of 15 bits** | 33 to 39, measured | None | Kept |

The task itself decides each node with the short multipliers, and takes the long ones only where those fail to close it. So what it records is valid by construction. Multipliers that change nothing are left out,
and so are the rows on which no tree branches, which were 10 to 40 KB. A task raises its threshold whenever it finds a better pattern, and the earlier steps stay valid for the higher one.

A record is one more untrusted stream for the same rules. If it is missing or rejected, the search runs as before, so a defect in the recording costs time and never a verdict.

## Result

| | Before | After |
|---|---|---|
| Check of six nights, in a new JVM; repeated in the same one | 15.9 s | 3.6 s; 2.0 s |
| Check of the 194 nights, which now have 1.8 million steps | 126 s | 44 s |
| The state of the phase: median, p90 and mean | A few dozen KB | 37 KB, 770 KB and 300 KB |
| `proof_check_seconds` of 36 fresh mixed nights of 1,000 and 2,000 VMs on an idle machine, in all | 33 s | 30 s |

**What stands in the way.** Two of the 194 proofs exceed the limit of 4 MiB, and the search for their other trees is about 40% of the 44 s. No record was rejected on the other nights. A single `solve` gains little: it replays on one thread without the optimizing compiler, and its workers, whose search is warm, had
already won that race. Replaying on several threads is untried. The verifier still reads every live column at every step, which is half of what remains.
