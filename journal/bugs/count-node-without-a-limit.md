# A count tree's node ignored its budget and its interrupt

**Found by** a model that tested the proofs of 0.3.0.

**How it showed.** With small VMs and three anti-affinity pairs per VM, no task of round 1 ended, and the run had
`deadline_without_search`. At 6,000 VMs the attempt also outlasted its 30 s to stop, and the master killed the worker.

**Cause.** `CountSearch.boundNode` added one violated group's row and solved the LP again until no group was violated. With thousands
of groups that is thousands of rows in a dense basis inverse. The loop never looked at the thread's interrupt. Each pass also searched for the
violated group in time quadratic in the LP's support, and charged linear work.

**Fix.**

- An LP takes at most 128 group rows, along its whole path. Branching enforces the other groups, as it already did for groups without a row id.
- The limit is stored in the certificate (`max_group_row_count`, also in a leaf of a move certificate). A certificate of 0.3.0 or earlier
  has 0, which is no limit, so its tree is replayed as it was searched.
- Every node and every added row checks the interrupt. That covers the proof streams, which have no budget.
- `findViolatedGroup` sorts the memberships once, with the same sums and the same ties as before, and charges them.
- The caches of group rows are bounded. A row has a weight for each column, so 18,000 groups of 6,000 VMs could have filled 2.6 GB.

**Why 128.** A build that logged the rows ran the 15 generated nights with groups (1,000 VMs, seed 71, with current hosts). The most
group rows in one LP were 33 (`enterprise-tenants`), and the most that one node added were 24. Those trees do not change.

**Rejected.** Stopping a node at the budget would keep every tree, but a task must close or split its first node to make progress, and a node
must be a function of its path. A limit per node alone lets the rows add up along a path of 400 nodes.

**Tests.** `CountNodeLimitTest`: a repair and a tree with 1,000 pairs charged 18 times their budget before the fix, and an interrupted
proof stream ran on. A fourth test replays a certificate without a limit. The original case now searches until its deadline and keeps its worker at 1,000, 3,000 and 6,000 VMs.

**Cost.** Two optional fields in the stored certificates. A bound that needs more than 128 group rows in one LP is no longer found by a count tree's root.
