# Effort that follows the gap in moves

**Problem.** The migration phase spent two rounds of 1 s on every slot, whatever the night: 23 worker-seconds on 8 workers and 79 on 400, and
three or more jobs, for a night with a few moves. On tight fleets the same budget was far too little. [move-bound.md](move-bound.md) has the
bound that makes a gap measurable, and the terms.

## No job for an ordinary night

| Option | Why not, or why |
|---|---|
| The packing's opening calls the migration code | `packing` would depend on `migration`, and its summary would carry plans |
| Migration tasks beside the opening, in the same job | They would not know the host count, which the opening is about to find |
| The engine runs a *follow-up* of the refinement after a search task, in the same attempt | Chosen. Neither problem knows of the other, and a run without current hosts has none |

Only the first two tasks get one, so the cost does not grow with the slots. The search's budget is served first when a deadline shortens the round, as
[migration-phase.md](migration-phase.md) requires. A follow-up whose host count was not the round's best still yields a row of the trade-off table.

**That was not enough.** With a deadline of 6 s, a cold follow-up of 2 s took the time of the search's second and third round, and `database-replicas` ended 10 hosts
above its bound where 0.2.0 proved it. Near a limit, a follow-up then ran only after a proof of optimality.

**Nor was that.** An attempt that is late loses its proof too. With 2,000 VMs, a deadline of 5 s and four runnable threads per core, 6 of 10 runs ended without any search,
against 0 of 8 for 0.2.0. A quarter of the follow-up's budget did not help (3 of 6), because most of its 1.5 s is cold code. Near a limit, follow-ups now run only
where a launch takes longer than they do. One run of six then ended without a search. So did two of twelve of 0.2.0 beside these two series.

Both tasks first did the same, and proved 28 of 66 ordinary nights. With one on the bound and one on the plan, and the changes to column generation, it was 34.

## When to stop

[move-return.md](move-return.md) has since replaced these rules for the rounds after the opening.

| Rule | Result on the nights of seed 21 | Kept |
|---|---|---|
| Go on while the proven gap is 6 or more | 21 of 66 ordinary nights went on, for 16 to 77 s each, mostly to raise a bound. Four of them saved more than one move | After round 2 only |
| Leave the opening only at 10 moves above the estimate | 3 of 66 | Yes |
| Also at 30 above the bound | A night with 53 moves had ended with a bound of 14 and an estimate of 49 | Yes |
| Closing means a tenth of the gap in two rounds | Steady `database-replicas` ran nine rounds, because each move was a tenth of its gap | With at least two moves |
| Every further round has 8 tasks of 3 s | A night with 24 moves took 131 worker-seconds | Below a gap of 40, tasks start at 1 s and are fewer |

## The proof's prices

The trees grow steeply with the price of a host, so the first design limited it to 40 and tripled that after each tight pass. Catalogue fleets have cheap
trees at any price, and steady `series-noise`, whose price is 300, needed nine rounds to get near its bound. It also doubled the tasks after passes that had
lost moves to new columns, not to a lack of work. Now the first pass has no limit, and only a late pass lowers the price and doubles the tasks: four rounds.

Each part of a pass derives the same prices again from the round's state, with 30% of its work. The alternative was a second relaxation in the state and a round of delay.

## The second job was the host proof

With the moves out of the way, two thirds of the ordinary nights still had two jobs. The opening's prover had searched a count tree, but could only propose it,
and round 2 searched it again, often in under a millisecond.

| Option | Why not, or why |
|---|---|
| A bound tree that opens and is proven in one round | A new rule of the ledger |
| Trust the prover's own search | It changes prices as it goes, and a heuristic must not raise a bound |
| After its heuristic, a task of round 1 searches the proposed certificate's tree anew and closes the root | Chosen. The ledger already knew a task that closes the root with a certificate, so the verifier is unchanged |

## Result

`bench/migration-week` on all 27 shapes of seed 37, which was not used for tuning, with `--workers 8` and a deadline of 60 s. The builds alternated on
otherwise idle 8-core virtual machines, one run each, and each ran its own week. This build was 62e5d7e with a memory share of 0.12. Times are medians.

| Measure | 0.2.0 | Now | Target |
|---|---|---|---|
| All 189 nights: hosts; moved VMs; their bound | 22,027; 21,828; 10,905 | 22,027; 20,827; 15,580 | No more moves |
| The same: temporary hosts; mean worker-seconds | 68; 36 | 88; 60 | |
| Nights with at most 30 moves | 94 | 89 | |
| Their worker-seconds and wall time, with cold local workers | 25.8 and 5.5 s | 4.6 and 3.6 s | 5, and half the time: **missed** |
| Those with a move that are proven minimal; within 5 worker-seconds | 14 and 7 of 92 | 52 and 39 of 88 | Half within that cost: **missed** with cold workers |
| 84 of this build's such nights, for both builds on a running cluster of 8: moves | 1,066 | 1,040 | No more |
| The same: worker-seconds and wall time | 19.3 and 4.2 s | 3.0 and 2.6 s | |
| The same: proven minimal within 5 worker-seconds | 11 of 83 | 46 of 83 | Half |
| Planned for 400 workers, on 8 cores: worker-seconds on 30 of them | 87.8 | 4.3 | 5 |
| With a launch delay of 30 s: nights with one job | Not run; 4 of 84 without a delay | 84 of 84, at 20 worker-seconds | Half |

The 13 nights of [move-bound.md](move-bound.md), which were used for tuning, moved 2,701 VMs by default (2,714 rows), 14% fewer than 0.2.0's 3,157, and their
bound is 2,564, or 95%. They took 3 to 435 worker-seconds. `verify --full` took 1 to 11 s on twelve of them and 49 s on steady `series-noise`: a count tree that is
searched again with other pseudo-costs can be far larger.

**Wall time.** A night that meets the counting bound still takes 2.3 s of start-up, host search and output. The rest is mostly a cold opening, which runs at half speed. A
warm-up thread for its kernels was written and dropped without a measurement.

**The next night pays for a tight plan.** On several shapes, nights 2 to 7 moved more than 0.2.0's, such as 228 for 127 on `workers-pools`. One cause was that a dive's
result got no work for balancing. Fixing that gained little in a repeat of 24 shapes (16,973 moved VMs against 17,834 in 0.2.0; `workers-large-pools`: 87 to 73, against 54). Balancing may only swap VMs that move
anyway, and a plan with fewer moves leaves it fewer. A price on full hosts inside the dive is untried.

**`analytics` gained nothing:** 5,406 rows in its week against 5,288, since no dive completes there.

**Short deadlines are mixed.** Four tight nights at 12 s had 1,090 rows against 1,144, but three of them were up to 9% worse: a shortened dive often stays incomplete. One
night of 10,000 VMs at equal time and hosts had 7,249 against 6,943, because its follow-up took 2 s and was discarded; two others had 6,610 against 6,736
and 3,432 against 3,426. A large fleet's follow-up now waits for a proven host count, and that night on 836 hosts then had 3,056 against 3,061. At 6 s, two nights had
958 rows against 662, because the shortened opening spread its work over all steps. It now only anneals: with 0.4 s, those four nights leave it with 1,286 rows, not 1,704.
That has a price: two more rounds of 0.2 s and 0.13 s then end at 1,242, not 1,179, since they start without prices.
