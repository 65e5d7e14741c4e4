# The most hosts within a limit on moves

**Problem.** With `--max-moves`, a run first searched for the fewest hosts, which could not change its plan, and then bisected host counts in up to five rounds. Nothing said how good the result was.
Operators move 2% to 3% of their VMs in a night, so this is their usual question.

Figures are single runs on a machine with a load of 40 to 120, so times are work units as seconds. The twelve nights have 10,000 VMs on hosts at 80% to 89% load, and a limit of 300. Half of them have
a random current placement and half a balanced one. They were also used for tuning.

## What was already good

At 1,000 VMs and a given host count, the auction and the count trees were within 0 to 4 moves of each other on eleven nights. The counting bound was not: 24 against 141 on `database-replicas`.
So the work was to find the host count, and a bound at larger sizes. A new search by ejection chains was considered and not built, since the auction leaves it 2% to 5% to gain.

## Finding the host count

| Option | Result |
|---|---|
| Three cold runs of the price averaging. Each selects the next hosts by the bound of its prices | Right on 8 nights. On the others the prices had not converged, the bound was far too low, and the auction then moved 735 to 913 VMs |
| The same, warm and from a mean price of 0.05 instead of 2 | Still 8 to 13 hosts too few on three nights |
| **Selecting by the VMs that the last sweeps moved, with the prices only as slopes** | Within one or two hosts on all twelve, after 1.5 s |

The wrong guess was that the dual converges first. A price of 0.05 on thousands of small VMs gives each of 1,600 holes a value, which costs the bound 80 moves and hardly changes the sweeps.
Steps from 0.08 to 0.005, instead of 0.15 to 0.015, raise it by 10 to 25 moves. A penalty of twice the step lowered it by 10 to 50.

The auction then aims 4% above the limit, and `PlanTrimmer` takes back the hosts that save the most moves. From 313 to 318 moves that costs 3 to 5 hosts, about what the prices predict. From 913 it
ends 18 hosts worse than a direct search, so trimming is no substitute for the aim.

Two cases still missed. A steady night whose overloads take 160 of 250 moves needs hosts that are not in the relaxation, so an empty host now gets the value of the best pattern of its type.
And the reserves of a tolerated failure are items that the bidding cannot place, so their prices ran away and all hosts stayed on. A pass that misses its limit is now repeated with a corrected aim:

| Night of 3,000 VMs | Before | With the correction |
|---|---|---|
| Steady `database-replicas`, limit 250 | 707 hosts after 7 rounds and 375 worker-seconds | 707 after 3 rounds and 8 s of work |
| `cloud-noise` with a tolerated failure, limit 150 | 427 hosts, 10 moves | 411 hosts, 149 moves; the bound is 405 |

## The search for hosts

Once the counting bound at the incumbent exceeds the limit, no better incumbent matters. The search still runs two rounds, for `lower_bound`. At 10,000 VMs that bound is then often only the volume.

## The bound

[move-boxes.md](move-boxes.md) compares the proofs. Boxes cost 2 s and come first. Count trees take 10 to 110 s at 10,000 VMs, and their check as much again, so they follow only where a gap is left.

| Prices for the trees | `cloud-noise` | `game-servers` | `series-noise` |
|---|---|---|---|
| The mean prices, less what the trees refute (a sample of the hosts) | 263 | 245 | 140 |
| After 1 s of column generation, and without prices below 0.04 to 0.15 | 286 | 250 to 258 | 173 to 196 |
| Boxes | 265 | 235 | 251 |

With ten or more VMs on a host, the heuristic pricer misses the patterns that replace several small VMs, so the prices are too high and the auction probably loses a host or two as well.

## Fresh nights through the command

`bench/generate --suite full --seed 9301` and `solve --workers 32 --max-moves` at 3% of the VMs, once each on a quiet machine with 32 hardware threads. These are the suite's first eight nights. Every proof check passed.

| Night | Hosts | Bound within the limit | Moves | Seconds |
|---|---|---|---|---|
| `vps-resident`, 10,000 VMs | 675 | 668 | 287 | 26 |
| `dedicated-catalog` | 1,255 | 1,253 | 293 | 18 |
| `dedicated-overhead`, three types | 712 | 712 | 299 | 14 |
| `cloud-noise` | 1,607 | 1,602 | 285 | 20 |
| `series-large` | 1,485 | 1,481 | 297 | 17 |
| `database-replicas`, three types | 2,338 | 2,336 | 298 | 22 |
| `in-memory` | 3,490 | 3,486 | 299 | 30 |
| `workers-pools` | 2,053 | 2,048 | 297 | 43 |
| `cloud-noise`, 100,000 VMs | 16,537 | 16,439 | 2,999 | 43 |

Six of the eight are within 0.3%. Both others leave 13 to 15 moves unused, which is below the threshold of the correcting pass.

## Open

- Shards of 12,500 items see fewer holes than the whole fleet. What that costs at 100,000 VMs is unknown, because only the boxes bound it there.
- With costs there are no count trees. Their relaxation values all hosts against one price.
- Hosts are selected by their moves. Under `--window`, a host whose own evacuation exceeds the window should never be selected.
