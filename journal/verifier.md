# The verifier

The verifier was written from the documents and schemas alone, without reading the solver's or the engine's code. One
design hint crossed over: that the fit and Lagrangian tests can be applied as an AND of precomputed bitsets. All times
are from one shared 32-core AMD EPYC machine with a load average of 25 to 65, on JDK 17. Equal runs differed by up to a
factor of two, so only figures taken side by side are compared.

## Coverage as a conservation law

**Problem.** The records promise that after every round the closed subtrees of all rounds and the open ones cover the
root. Checking that literally costs rounds x ledger size, and needs the whole ledger in memory.

**Choice.** Each round must replace the subtrees that left the frontier with subtrees that cover the same nodes. Both
sides go into a trie, complete sibling sets collapse into their parent, and the tries must be equal. Induction gives the
global statement. Segments with an unchanged hash cancel without being read, and rounds are independent.

Sorted lists of paths were rejected on paper: a depth-first frontier has one subtree per level, so comparing whole paths
is quadratic in the depth, while a trie consumes the front coding directly. Because full verification searches each
pricing tree again from its root, the coverage of pricing trees matters only to plain `verify`.

| Ledger | Audit |
|---|---|
| Packing tree, 400 slots, 143 rounds, 2.8 million open subtrees summed over rounds, 42 MB | 2.8 s on one thread, about 1 µs per subtree |
| The same, as the whole command with rounds in parallel | 4.0 s wall and 10.8 s of CPU |
| Pricing tree, 400 slots, 109 rounds, 43,000 tasks, 4.8 MB, rounds in parallel | 3.5 s |

Wrong guess: parallel rounds would help at this size. On a machine with no idle core they did not. They stay, because
they are one call and a ledger can be a hundred times as large; the gain there is not measured. The single-thread
profile is flat (no method above 7%), so it was not tuned. These ledgers come from budgets of 10 ms or less. They have
the task and round counts of a long 400-worker run, but a real one closes more subtrees per task.

## The knapsack

**Problem.** A checker may use any sound pruning rules, but the solver picks its prices and multipliers so that *its*
rules finish. A weaker checker would never terminate. So the verifier implements every documented rule, at 30 bits of
precision where the solver's prices have 24. On 16 real certificates it visited between 98.5% and 100% of the solver's
nodes. Four rules arrived after the first version (cuts, usable capacities, conflict groups, projections). Each could be
implemented from its paragraph in the documents.

Nanoseconds per node on a 69-million-node certificate of `new_class5` with 997 types and 11 multiplier vectors:

| Variant | First batch | Second batch |
|---|---|---|
| Lazy: test each child on all lanes, and AND in a lane's bitset only once it has pruned a child | 252 | |
| Lazy, finding the lane with `firstTrue` instead of a scalar loop | 223 | |
| Lazy, with the five capacity bitsets ANDed in one pass | 207 | |
| Eager: AND the bitsets of all lanes, then test the survivors exactly | 133 | 166 |
| Eager, with vectorized bucket offsets and an early exit for leaves, 64 buckets | | 175 |
| The same with 128 buckets | | 155 |
| The same with 256 buckets (kept) | | 146 |
| The solver | | 104 |

Wrong guess: few lanes are tight at a node, so lazy filtering should win. It ANDs fewer bitsets, but each depends on an
unpredictable branch. It is in the commit "Add the ledger audit and the verifier's exact knapsack". The kept variant
takes 1.6 times the solver's time on `panigrahy_class1` (48 vectors, 6 cuts). It also keeps exact 64-bit residuals at
every node, which makes it simpler to trust, so the rest of the gap was left.

## Dividing one pricing tree

| Option | Verdict |
|---|---|
| One task per closed subtree of the ledger | Closed subtrees are coalesced across tasks, so they can be as large as the tree |
| Budgeted tasks that return open subtrees | A second round engine, inside the code that has to be trusted |
| Every shard repeats a breadth-first expansion to 256 subtrees per shard and takes each N-th (kept) | Stateless, 15 lines, and the same code for threads and for a batch job |

With 64 shards, where the ideal share is 1.6%, the largest shard had 1.9% of the nodes of `panigrahy_class1` and 3.0% of
those of `new_class5`. Trees above 69 million nodes were not measured: once the solver chose prices that are cheap to
prove, none of the 11 nights that were sampled needed more than 24 million.

On a cluster, the 12,008 closed subtrees of the ledger above took 85 s on 6 workers with the leader killed after 25 s,
and gave the same node count as the local check (44 s on 15 cores). Terminating the command left the workers idle within
2 s.

## Testing the solver from outside

`ExactnessTest` passed on its first run, which said less than it seemed to:

- Most random small instances are closed by the greedy placement and the volume bound, and run no task. The generator
  now rejects 95% of those.
- Even with budgets of one work unit, pricing trees of small instances finished inside their task. The forgery tests
  exposed this, because they assert that each defect found a record to corrupt, and five did not. A decorator now sends
  every closing price certificate through the frontier.
- With default budgets, heuristic rounds made 15 runs of 12 items take up to 21 s, against 0.05 s with the trees alone.
  The test caps budgets at 2 ms.
- An optimum above the rounded-up LP is rare at this size, so those instances are constructed from two graphs whose
  chromatic number exceeds the rounded-up fractional one.

No wrong answer appeared in 29,400 runs against brute force, in 1,244 fully verified runs of 15 to 124 items in up to 20
dimensions, or on the 139 public instances with a known optimum (10 s and 2 workers each; 118 were proven).
