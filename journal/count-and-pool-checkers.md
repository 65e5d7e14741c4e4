# Checking count trees and pool certificates

**Problem.** The verifier's own knapsack search enumerates single VMs, so it cannot repeat a count tree. Its own LP would
be a second solver. So the solver writes multipliers as an untrusted producer, and the verifier checks integers. Both
checkers were written by a model from docs/design/count-tree.md and docs/design/pool.md, without the solver's code.

## Covering a count tree with shards in different processes

| Option | Result |
|---|---|
| Each shard calls `splitRoot` and takes every Nth path, as pricing shards do | Unsound: the producer may give each process a different cover. Not built |
| The same, and each shard returns a hash of its cover | Sound, but every shard repeats the split and the results need a further comparison. Not built |
| Reuse the ledger's closed subtrees | They are coalesced per round, and a tree that one task closed has none. Not built |
| The command splits once, checks the cover with the audit's `SubtreeSet`, and puts the paths in the tasks | Chosen |

Shards may fix different bounds on the same prefix, because the producer learns between calls. That is sound: every
rule keeps all counterexamples of its node, and the branchings of the paths agree.

A node lists only the positions whose upper bound is positive, and shares those arrays with its parent until a rule changes
them. Overflow rejects the proof. An arbitrary-precision fallback was not needed: the solver's streams pass with 63-bit
capacities and 57-bit prices.

`database-replicas` at 10,000 VMs, 1,345,787 nodes: the run took 207 worker-seconds. `verify --full` took 7.9 CPU seconds
and 3.3 s of wall time with the producer and JVM start-up, and 3.4 s as a batch job on 3 workers.

## Pools

The first draft of docs/design/pool.md bounded every dual value by a claimed M, and confirmed M while enumerating the patterns of
at least F = P - (K - 1) M. With M < F - 1 that enumeration sees no pattern between them, so M = 1 proved any bound. The
page had already moved to an explicit threshold with a completeness test, which has no such gap.

The pool comes from the verifier's knapsack search, which now goes on below a pattern above the threshold. Its 30-bit
slacks assumed dual values of at most T, so they are clamped to T + 1.

A filter's result depends on the node's path, so results cannot be cached by filter prefix. Caching them for the empty path
is sound but useless for a filter from a deep node, whose gap at the root is huge. Each filter keeps the reduced costs of the
patterns of the previous certificate instead.

| Run (4 workers, 120 s) | Certificates | Worker-seconds | `verify --full`, CPU s | Wall s |
|---|---|---|---|---|
| `new_class3_1000_5_13` | 1,239 | 411 | 380 | 38 |
| `panigrahy_class6_1000_5_23` | 2,959 | 375 | 306 | 25 |

In a profile of the first, the solver's replay has 75% of the samples and the enumeration of pools 25%. The filters have
less than 1%, so the guess that they would dominate was wrong; the gain of reusing reduced costs was not measured by itself.

## Do the tests find a wrong checker?

20 one-line mutations, mostly off-by-one errors in a rule, ran against `CountProofTest` and `PoolCheckerTest`. Five
survived the random tests: the weights of a listed row, u(X), both ends of the pool's threshold, and a cut's carry. Random
certificates are rarely tight to one unit, and the naive producer shares the checker's rows. Each now has a directed test.
