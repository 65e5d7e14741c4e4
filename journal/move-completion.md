# Completing an auction on tight nights, and cycles of moves

**Problem.** On about one night of 1,000 VMs in twelve, the [auction](move-auction.md) left a VM out. Such a night then took four to seven rounds and 300 to 540
worker-seconds, and its first plan moved nearly every VM. In all nights, VMs that wait on a third host added 4% to the rows.

"Work" is in work units, as seconds. The tuning set is 34 nights with many moves from `bench/generate-midnight --nights 200 --clients 1 --seed 6102`, each from a stored incumbent.
A plan's *cost* is its rows plus ten for each temporary host.

## Where the moves go

Where it completes, an auction of 0.25 s was within about 5% of one of 3 s, and that within 4% to 10% of the relaxation. So little search is needed there, and little can be gained.

The others have less than a quarter of a host of slack in their pattern LP, and no small VMs. A trace of `analytics` shows the moved VMs plus the price of what is missing, which would be
constant if errors cancelled for free:

| VMs left out | 70 | 40 | 16 | 5 | 2 |
|---|---|---|---|---|---|
| Moves, with the missing price | 275 | 297 | 315 | 345 | 365 |

The relaxation is at 276. The last errors cost four to seven moves each, because a VM rarely matches a hole in five resources. That cost is paid as wasted capacity, so the auction needs
a reserve of that size from the start: 30 to 60 moves here, and 2 to 5 on other nights. With too little it fails, and with too much it moves 20% more.

## Options

The commit "Try subset chains, a pricer for left-out VMs and held capacity in the auction" has the designs that lost. The figures with four digits are the summed mean costs of the tuning set, with its six hardest nights twice,
from about 18 auctions of 1.2 s for each entry. A failure counts 1.2 times the night's usual cost or more. Their noise is about 25.

| Change | Effect by itself | Kept |
|---|---|---|
| Up to three cycles of the penalty. A failure doubles the reserve and adds 30% of the missing price, and a success lowers it. The reserve grows with the mean price | Of 30 auctions of 1.2 s on the three tightest nights, 26 to 28 complete. With the first auction's fixed reserve, none of 6 had | Yes |
| About 50 parameters fitted by simultaneous perturbation, in two series of 9,000 and 5,600 auctions | 2.4% in the first series, which had no gradient on the tight nights because all its auctions failed there; from about 5,100 to 4,656 in the second. The largest changes: a host keeps 10 patterns and not 18, large VMs settle much earlier, and the step toward the resources doubles | Yes |
| Steps for classes of similar VMs (`ItemClasses`) | 4,714 without, nearly all from one night's failures. It also saved 8% of a proof's work | Yes |
| The reserve also in each resource and class | 4,677 without | Yes |
| A penalty for closing a cycle of moves (`MoveGraph`) | 4,692 without. Plans with a temporary host fall from 38% to 28% of this set | Yes, instead of the ranks |
| That penalty from the first sweep | A fifth of the time, for 1% of the rows at 0.5 moves, and nothing at 1.5. Among 60 errors most cycles are transient | No |
| Chains that exchange subsets of up to three VMs, with 500 expansions and not 25 | 4,655 without. They turned six errors into one at no cost in moves, but the last was a large VM that no subset makes room for | No |
| For each VM left out, a search of all hosts' subsets for room | 4,703 without, and no difference in 30 further auctions on the tight nights | No |
| A fifth of one host held back until the end, as the reserve | Equal or worse: 4 of 9 complete, against 7 of 9 with a reserve in moves | No |

**An opening can still fail.** On a `database-replicas` night with 0.08 hosts of slack, 6 of 8 auctions of 0.8 s left one VM out, and nearly five times the annealing afterwards completed none of them. The first plan on that host count was then the incumbent, beside
one with few moves on a further host, until [the opening annealed it](#an-opening-that-cannot-fail).

**First nights.** The fitted parameters had seen only steady nights. On the first nights of [move-bound.md](move-bound.md), which empty a third of their hosts, they moved 2.3% more than the first auction. The hosts to empty
were fixed in the first sweeps, and the penalty rose too soon. On four such nights with two seeds:

| Warm-up | Moves |
|---|---|
| As fitted, with the least pressure | 2,618 |
| With a lower threshold for exchanging hosts | 2,587 |
| Twice as long | 2,580 |
| Both, and with a penalty that rises later. A fleet that empties a tenth of its hosts now gets this | 2,537 |
| The first auction | 2,537 |

**Wrong guesses.** The end of an auction looked like wasted work, since 95% of the hosts do nothing in a sweep. But three designs that attend only to the errors gained nothing. Three times the work lowers the
cost of the last errors by 30%, whether it goes into sweeps or into searches, and four times the patterns for each host raise it.

**The kernel.** A sweep takes 0.4 ms at 1,000 VMs, and its profile is flat: no method has more than 9%. Counting its loads gives about 0.1 ms for flat arrays. By the scaling above, that factor would save
about 1% of midnight's moves, so it was not built.

## Temporary hosts

Random ranks and the penalty both failed on most of the eight nights that needed one: 3 and 5 of 24 attempts succeeded. The penalty needs no separate search, so the ranks are gone.

What remains has two causes. On small nights, drift makes two VMs of 45% to 95% of a host trade places, and no host has room for either; no plan without that cycle was found within ten more moves.
On tight nights, a quarter of the VMs move, and the cycles are entangled: 30 to 45 VMs wait, on one to three temporary hosts.

The order was a third cause. It fills each hole at once, and so never sees the room that a host has between its departures and its arrivals. On 15 stored plans that needed one or two temporary hosts, ten of them of 1,000 VMs,
with 5 to 20 random attempts each:

| Second attempt at the order | Plans without a temporary host, for at most ten more moves for each | Kept |
|---|---|---|
| A VM may wait in room that is needed later, and the attempt may end in a deadlock | 1 | As a part of the next |
| And the arrivals of one roomy host come last | 4 | |
| Of about two of the 15 roomiest | 4, in 15% to 90% of the attempts | Yes (`SequenceSearch`) |
| Of 6 to 80 | 1 or 2. The delayed hosts block each other's departures | No |
| Small VMs move away and back to make room (a similar set of 19 plans) | 3, of which the delays also solve two or three. Five others cost 18 to 70 more moves | No; in "Try moving small VMs away and back to make room for one that waits" |

Nothing helped on a night of 200 VMs, where the two large VMs leave the small ones no room either. In random fleets of 36 VMs at 95% load, the delays take the plans with a temporary host from 179 to 44 of 200.
**On the 194 tuning nights they gained nothing in all:** seven plans need one, against six. One night of 1,000 VMs lost its temporary host, and on the small ones an auction finds the way around it only by chance.

## An opening that cannot fail

The failed openings had been taken for a matter of the auction. But annealing the incumbent, which only later rounds did, is far better than expected, and is feasible at every step. Rows, with two seeds:

| Night | Annealed for 0.1 s | For 0.5 s | An auction of 0.5 s from the incumbent | After all rounds |
|---|---|---|---|---|
| `database-replicas` | 423, 424 | 215, 220 | 881, 883 | 206 |
| `enterprise-rules` | 441, 476 | 234, 238 | 934, 959 | 106 |
| `analytics` | 919, 939 | 852, 869 | 1,013, 1,034 | 360 |

So the first task of the opening anneals the incumbent if its short auction fails, with half of its remaining work. On the 194 nights, the cost of the first plans falls from 5,944 to 5,185, within 4% of the last ones.
Annealing an incomplete draft for as long gave no plan in most of 20 tight nights, and otherwise about the same one. On `analytics`, annealing is poor and the auction often fails.

## The rounds after the opening

A log of each task's result showed where the work gained nothing.

| Tasks | Finding | Change |
|---|---|---|
| Auctions of round 2 for a plan that is not poor | About 32 moves for 80 s on 18 nights, where the forecast pays 0.6 s for a move | The forecast expects 40% of the reachable gap |
| Auctions from the current placement, from round 3 on | One slight gain in about 25, on twelve tight nights | Removed |
| The second auction from the plan | Annealing beat both in every round | Removed |
| A second task that adjusts stable prices | It restarted, and left the proof to yet another round | Parts follow at once |

| `moves.MovePhaseBenchmark`, one run | Work | Rows | Bound |
|---|---|---|---|
| The 194 nights, with all changes of these sections | 374 → 316 s | 4,955 → 4,949 | 4,052 → 4,081 |
| 24 mixed nights of 1,000 VMs (seed 91), without the last change | 169 → 136 s | 6,139 → 6,151 | 5,425 → 5,516 |

On 36 mixed nights of seed 4417, which were not used for tuning, `solve` ran on 8 workers, four nights at once on 32 idle cores, in alternating runs of 5d8e02f7 and these changes:

| Twelve nights each | Median seconds | Worker-seconds | Rows | Bound |
|---|---|---|---|---|
| 1,000 VMs | 7.7 → 6.7 | 177 → 167 | 3,029 → 3,026 | 2,773 → 2,774 |
| 1,000 VMs with rules | 8.8 → 8.5 | 174 → 154 | 2,444 → 2,446 | 2,277 → 2,270 |
| 2,000 VMs with rules | 15.3 → 12.8 | 481 → 372 | 6,214 → 6,236 | 5,525 → 5,504 |

Round 1 takes 3 to 6 s there, for a longest task of about 2 s of work, since all its code is cold. The openings are now nearly half of the work, and their profile is flat.

## The next night

`HeadroomBalancer` already prefers the plan that drift disturbs least, by swapping VMs that move anyway. The measure here is the expected number of overloaded hosts after a drift of 2%, summed over five first nights and seven steady ones of 1,000 VMs.

| Balancing | Overloaded hosts |
|---|---|
| None | 309 |
| The present one, which ends within 2 ms | 264 |
| Ignoring the resources whose sizes come from a catalogue, and so do not drift | 264 |
| And with a wider safe margin | 262 |
| And with annealing | 257 |

The steady nights account for 1 of those last 7, since most of their risk is on hosts that no move touches. `bench/migration-week` confirms it. These are the steady nights that all three builds finished, 34 of seven fleets of 200 VMs
(`bench/generate --suite hosting --vms 200 --seed 4418`), in one run each. All have 793 hosts.

| Balancing | Moves |
|---|---|
| None | 401 |
| The present one | 385 |
| With a margin of 5% instead of 3%, and annealing | 389 |

One fleet accounts for most of each difference, so even the gain of the present balancing is within the noise, and no variant was kept. A term for the risk in the auction's patterns is untried.
