# Effort that follows the expected gain in moves

**Problem.** [move-effort.md](move-effort.md) let a night go on while its gap was large and closing, on up to 32 tasks a round. Under the
[midnight load](midnight.md) that took 104,000 worker-seconds, and the 99th percentile of the ordinary nights took 345. A queueing model allows about 55.

"Work" is in work units, as seconds. The tuning set is the 13 nights of [move-bound.md](move-bound.md) and 189 nights of
`bench/generate-midnight --seed 11` (81 of 1,000 VMs, 108 of 200), each from a stored incumbent and planned for 400 workers. Figures are single runs.

## Where the work went

| Finding, on the 13 nights | Consequence |
|---|---|
| Round 2, of 25 s, reached 2,801 rows. Round 3, of up to 48 s, reached 2,753, and all further rounds 2,714 | The first dives are nearly the whole gain |
| Dives from equal prices end close together, such as 362, 360 and 360, or 409, 408 and 407 | Width buys almost nothing. Three or four tasks, not 32 |
| The trade-off table took a fifth of all work, and half of round 2 | One dive a row, of a third of the length and without a proof. On four first nights the rows stayed within 1%, and they gained some that were missing |
| Round 3 gained a tenth to a third of the gap to the estimate, whatever the gap to the bound | The forecast uses the estimate |
| Most dives on a tight night leave out one item, and further dives on a few hosts rarely place it | The annealer completes them |

## The rule

A saved move is worth 1.5 s. A round gets the tasks that its expected gain pays for, and from round 4 on that gain is at most the last round's. So the
total work is bounded by the total gain, and a night that stops gaining stops after one round, not two.

| Variant | Rows | Bound | Work | Kept |
|---|---|---|---|---|
| The rule with up to 8 tasks, and tasks of 1 to 3 s by the gap | 9,090 | 7,228 | 1,464 | |
| And the annealer completes dives, with an initial weight of 100 | 8,953 | 7,244 | 1,334 | Yes |
| And at most 4 tasks | 9,054 | 7,227 | 1,116 | Yes |
| That with tasks of 2 s, 1 s a move, and a quarter of a task for the completion | 9,123 | 7,060 | 888 | No: the 13 nights had 2,760 rows, 18 below their target |
| That with 1 s a move, a weight of 1,000, and a late proof that halves the price of a host instead of doubling its tasks | 8,789 | 7,073 | 993 | The weight and the proof. 300 of the rows are one `analytics` dive that completed |
| Tasks of 20 ms for each estimated move, not by the gap, and 1.5 s a move | 9,033 | 7,201 | 1,264 | Yes: the 13 nights had 2,736 to 2,750 rows in three seeds. A first night near its estimate had got tasks too short for a dive |

**The reserve of a dive.** The longest chains were nights on which no dive completes, so that annealing crawls for nine rounds. After three rounds, on ten of the 13 nights
and on 13 tight ones of the midnight:

| A dive pays for its reserve; the first penalty for an item left out | The ten | The 13 tight ones | Kept |
|---|---|---|---|
| 3 moves; 1.5 | 2,724 | 2,692 | Below 30 moves |
| 15; 1.5 | 2,725 | 2,319 | From 150 moves on, and a tenth of the moves in between |
| 15; 4 | 2,768 | 2,251 | No |
| 8; 3 | 2,732 | 2,241 | No |
| Up to 2.5 times both where the plan is far above its estimate, only in the dive on all hosts; two seeds | 2,759 and 2,741 | 2,555 and 2,722 | No; in cafabdd8. It is the dives on a few hosts that need the room |

## The opening

On 38 nights of 1,000 VMs with few moves, three seeds each, no variant changed the moves (536 to 538 rows). The plan is there early, and the rest is the proof.

| Variant | Proven | Median work | Median of the longer task | Kept |
|---|---|---|---|---|
| Both tasks prove a plan that meets its estimate | 23.7 | 1.69 | 0.90 | |
| Only the first one does | 23.3 | 1.44 | 0.90 | Yes |
| A pass of exact pricing has 25% of the task, not 40% | 24.3 | 1.67 | 0.89 | 30% |
| The first prices have 15% or 8%, not 25% | 23.3 | 1.62 or 1.55 | 0.94 or 0.91 | No |
| Tasks of 0.7 s | 20.7 | 1.25 | 0.69 | No |

## Large fleets

Once a repair is feasible, annealing gains little: on three nights of 3,000 VMs, 20 to 48 s of further rounds led from 103, 30 and 494 rows to 98, 30 and 443.
The old rule spent 560 worker-seconds on such a night. Dives gain much more: 80, 30 and 419, and 268 against 1,054 on a night where no repair was feasible. So prices now
go up to 4,000 items. Exact pricing there took 214 of 317 s and never beat the counting bound, so proofs still end at 2,500. Dives at 10,000 VMs are untried.

## What gained nothing

**Speculative orders** (bda363c1). Up to 16 further attempts with noisy choices, which may also stage a VM in the room of a later arrival, saved 6 of 300 intermediate moves
and 2 of 20 temporary hosts on 48 plans. The wrong guess was that the greedy order causes them. The placement does: a dive exchanges VMs between full hosts.
A cost for such cycles inside the dive is untried.

**The kernels** had little left. Pricing is 46% of the time, the master 16%, the count trees 18% and annealing 16%. Two changes without an effect on the results removed
a boxed map lookup (5% of the samples) and most exact checks of candidates that have no partner (9%).

**The client's fallback** now has up to 0.1 s of work for each 1,000 VMs, not 0.02 s. One night of 3,000 VMs has 2,999 rows after 0.04 s and 888 after 0.15 s. It does not help a client
whose deadline has passed, or a night on which no short repair is feasible.

## Result

238ac762, on 8-core virtual machines.

**The 13 nights**, with `solve` and its defaults on an idle machine, have 2,741 rows, 13% fewer than 0.2.0's 3,157, and a bound of 2,503, or 91%. The old rule had 2,714 and 95%. They took 2.5 to 126 worker-seconds, not 3 to 435, and
`verify --full` took 1.4 to 6.1 s, not up to 49. The margin to the target of 2,778 rows is about two standard deviations between seeds, nearly all from `services-equal`.

**The midnight of seed 7** was not used for tuning. The sample has all 327 ordinary nights that had needed more than one round, every fifth night that had needed one, and every fourth of the others. It leaves out the 15 nights whose host count had stayed open.
They were planned for 400 workers, and ran on two saturated clusters of 8. Figures are extrapolated.

| Nights | Count | Worker-seconds: before | Now | Rows: 0.2.0 | Before | Now |
|---|---|---|---|---|---|---|
| Ordinary, one round | 1,386 | 1,740 | 1,190 | 11,208 | 11,113 | 11,068 |
| Ordinary, more rounds | 327 | 27,870 | 5,783 | 23,512 | 20,046 | 20,601 |
| Others of up to 1,000 VMs | 205 | 28,979 | 7,052 | | 19,750 | 19,872 |
| 3,000 and 10,000 VMs | 47 | 26,666 | 2,663 | | 5,547 | 5,724 |

So a quarter of the work keeps 86% of the ordinary nights' gain over 0.2.0. Their worker-seconds have a median of 0.5, a p95 of 22, a p99 of 48 and a maximum of 113. The sum of each round's longest kind of task has a p99 of 7.3 s of work.
They need 164 temporary hosts, against 182 in 0.2.0 and 144 before.

Five sampled nights, which stand for 20, were still searching for hosts when the run was stopped, and are not in the table. With the 15, such nights took 18,000 worker-seconds before, and are now the largest part of the load.
The saturated client left the proof of the moves owed on 127 of 665 nights, against 38 before; the cause was not isolated.

**A fresh week** is in [figures-0.7.0.md](figures-0.7.0.md#migration-plans), from 2ec3dd8f. It misses two targets. An ordinary night takes 0.61 of 0.2.0's wall time, not half. The nights
with few moves have 12% more rows in total, although the whole week has 8% fewer: `workers-large-pools` has 215 against 173 after its first night, and `workers-pools` 113
against 88. That fits [the next night paying for a tight plan](move-effort.md#result), for which a price on full hosts inside the dive is still untried. The two builds were not
given equal inputs on this code. `solve` left the proof of the moves owed on 44 of the 182 nights.

**Equal deadlines**, on an idle machine, with 8 workers. Cells are the rows of three runs, at equal hosts unless given.

| Night | Deadline | 0.2.0 | 2c598ade |
|---|---|---|---|
| `desktops`, 10,000 VMs | 30 s | 3,126, 3,126, 3,125 | 3,127 each, after 13 s |
| `vps-shared`, 10,000 VMs | 30 s | 3,236, 3,235, 3,235 | 3,245, 3,248, 3,241, after 11 s |
| `services-spread`, 10,000 VMs | 30 s | 3,912, 3,887, 3,846 | 4,015, 3,876, 3,884 |
| `dedicated-overhead`, 10,000 VMs | 30 s | 3,124 on 813 hosts; 3,539 and 3,523 on 806 | 3,682, 3,619, 3,674, on 805 |
| `cloud-overhead`, first | 6 s | 470, 446, 450 | 370, 371, 371 |
| `dedicated-overhead`, first | 6 s | 305, 300, 306 | 297, 277, 280 |
| `series-noise`, steady | 6 s | 99, 90, 93 | 87, 81, 89 |
| `database-replicas`, steady | 6 s | 103, 118, 115 | 127, 131, 93 |

At 12 s, the medians of the last four are 6% to 18% lower than 0.2.0's. Two large fleets stop after half of the time that 0.2.0 uses, and end up to 0.3% above it.
