# Checking a result before it is written

## Problem

Release 0.2.0 audited the ledger after each round, but replayed no move order and trusted the workers for every closed subtree. One
input gave a plan through 46 hosts that do not exist, with exit status 0; only a later `verify` rejected it. Several statements were
false as well: "saves no host", "proven no" after rounding, and a fleet's summed bound on moves.

All figures are single runs on a 32-core machine with a load average of 10 to 45, so times are high and noisy.

## Where the checks run

In `ResultWriter`, which `solve`, `resume`, `fetch` and each cluster of a fleet share. A check in the driver would also serve detached
runs that nobody fetches, but the driver has neither the names nor the files, and the leader would pay for 2,000 runs.

The proof check takes only the claims on which the final bound rests. On most instances that is one root certificate, and on 7 of the 27
hosting fleets it is the volume, which costs 0.5 ms and no thread.

## Estimating the cost

The rule allows half a second or a third of the run's cost. Starting every check and abandoning it at the limit would add a third to
exactly the long runs, for nothing, so an estimate decides first. 27 hosting fleets of 1,000 VMs, seed 11, 3 workers:

| Design | Passed | `services-equal` | `analytics` | The other 18 with prices |
|---|---|---|---|---|
| Nodes x a constant; a job above 0.5 s (5446ded) | 25 | Estimate 0.09 s; owed after 2.2 s | Estimate 0.9 s; owed after 5.7 s | 0.07 to 0.30 s |
| The solver's work units x 2, also for the shards; a job above 0.15 s (75d34bb) | 27 | Estimate 0.73 s; passed in 0.9 s | Estimate 5.8 s; passed in 3.0 s | 0.08 to 0.32 s |

The wrong guess was that a pricing node has a typical cost. These two were six to ten times above it, so a check of 6 s was one shard. Also, `solve`
runs without the optimizing compiler, and the verifier's knapsack uses the Vector API: a check that takes about 1 s in `verify` had not
finished in the command after 2.2 s. The second design was chosen on this seed, and has not been measured on another.

The 0.1 s of an ordinary check is cold code, although nearly all its classes are in the archive. In the first design it preceded the 85 ms
that prepare the plan, and kept the workers alive until the files were written, which added 60 ms at the exit. Both now overlap.

The plan's decoding and checks take 28 ms at 1,000 VMs, 180 ms with about 750 moves and the table of trade-offs, and 0.4 to 0.6 s at 10,000 VMs with
current hosts. That left 0.4 s before a deadline of 4 or 8 s where 0.2.0 left 0.8 to 1.2 s, so the reserve grew by 1 ms per 15 VMs.

## A failed proof check

Writing nothing would cost the user a feasible plan, and `status` would still show the ledger's false optimum. The result is written
with the bound that needs no search. `result.pb` keeps the verdict, so that a later command with less time cannot turn it into `owed`.

## Rounded demands

| Option | Assessment |
|---|---|
| Keep the claims and warn, as 0.2.0 did | "Proven no" for three VMs that fit |
| Solve demands that are rounded down | The bound holds, but the placement may overload a host |
| State only the volume bound | Sound, but it loses the proof of 20 of the 27 fleets to one long decimal |
| Prove the certificates again with larger capacities | Not built: `usable_capacities` in a certificate would no longer match |
| Prove them again with lower demands (chosen) | The same rules on another instance. Four fleets with 20 random decimals in two columns stay optimal, for 0.12 to 0.35 s |

A demand d that was rounded up to r has d > r - 1, so a set that fits exactly also fits with r - 1 against the floored capacity. Every item
loses the size of the largest item in VMs, since a merged group and an equal single VM must stay one type. On 60 random inputs of 5 to 9
VMs, half of them with thirds and sixths, no bound exceeded the optimum in exact fractions, and 5 were one below it.

Three thirds still get two hosts, with the answer `unknown`: placing them on one needs exact arithmetic in the search.

## Edits of result.json

A hash of the file in `result.pb` would reject any edit, but also a reformatting, and would prove nothing about the values. `verify`
instead derives every field from the records and compares both ways, so a new field is covered without a new check. The verifier's own
checks of the counts remain, and each row of the trade-off table is replayed.
