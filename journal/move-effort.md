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
above its bound where 0.2.0 proved it. Near a limit, a follow-up now runs only after a proof of optimality.

Both tasks first did the same, and proved 28 of 66 ordinary nights. With one on the bound and one on the plan, and the changes to column generation, it was 34.

## When to stop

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
