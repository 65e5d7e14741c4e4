# With dense groups, tasks ran for many times their budget and ignored their interrupt

**Found by** a model that tested the proofs of 0.3.0. A model that audited all kinds of task found the further places.

**How it showed.** With 1,000 VMs, current hosts and 500 groups of 170, round 1 had a budget of 1.6 s and was cut short after 52 s.
The migration follow-up runs in the search's task, so the run had `deadline_without_search`.

**Audit.** A patched build logged each task's budget, charged work, CPU time and longest stretch without a check of the interrupt. It ran
on eleven generated inputs of 300 to 20,000 VMs, with 3 to 200,000 groups.

| Cause | Measured | Fix |
|---|---|---|
| `RankedItems.addBestPair` tried all pairs if conflicts, or demands below the index's resolution, rejected them | Over 18 s without a check. 4,000 tiny VMs charged 13.6 s of 4 s | It stops after 8,192 rejected partners |
| Pricing passes, dives, exact pricing and the first assignment of a repair had no limit once their budget was exhausted | 17 to 25 times the budget | `WorkBudget.isOverrun`: they stop at twice the task's budget, or 0.25 s above a short one |
| The same in the pool root's choice of multipliers and of its core, and in the rounds of cuts | 9 times the budget | The same |
| The move search and the overload search charged a constant for any number of conflict tests | CPU time of up to 12 times the charge | They count the tests, and charge them where they exceed the constants. A step of the overload search ends after 0.1 s |
| The root LP's pricing pass and master, and the order of moves, did not check the interrupt | 11 s at 20,000 VMs | They check it |
| The order merged two lists of groups for each VM of a host | 9 s at 20,000 VMs | It marks the groups of the moving VM once |

The verifier's searches check the interrupt at every node or step. They have no budget, since a proof must be checked whole.

**Rejected.** Charging every conflict test on top of the constants would count the tests of ordinary nights twice. A conflict matrix in `Fleet`
would take up to 50 MB more in the leader. A limit of 1,024 partners changed 10 of 12 ordinary nights, and 8,192 changes 8.

**Tests.** `ChargedWorkTest` runs 17 kinds of task on four seeded fleets. It counts their conflict tests, and compares the charged work with that count and with
the budget. It also interrupts tasks at a fixed test. Eight of these 72 cases failed before the fix. Ten more fail without the checks of the interrupt, one for each.

**Cost.** Twelve hosting nights of 1,000 VMs (seed 71, random first-fit current hosts, 2 workers) kept their hosts and bounds on hosts. Four were
identical. In total the moves went from 2,891 to 2,872, and their bounds stayed at 2,720. The worst changes were 2 more moves, and a bound 9 lower.

**What remains.** The order of a plan and the path to a count tree's first node must finish, so they can exceed a short budget. With dense groups that path took 1.3 s. Stopping either would leave the task without a result. `UnboundedStepTest` shows both as expected failures.

**Later attempts.** Two prototypes met the limit of that test, and were rejected.

- Once the budget is exhausted, the order tried fewer than its 8 candidates for a staging, on fewer hosts. With 4, the work fell from 535 to 262 ms, but the plan needed 70 temporary hosts
  instead of 23. With 1, it took 118 ms and needed 166.
- Once the budget is exhausted, the count tree applied the rest of the path without evaluating its nodes. A path of 209 steps took 136 ms instead of 1,768. But the subtree then lacks
  its ancestors' tightenings, and is no longer the one that a proof replays. After 12 s of work, three of four dense trees had more open subtrees, at worst 18 instead of 8.
