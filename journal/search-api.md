# How two trees share one engine

## Problem

The engine must check coverage by identity without knowing about packing, and the search has two very different trees: a
binary packing tree at milliseconds to seconds per node, and a knapsack tree with 1,000 children at tens of nanoseconds.

## Options

These were compared by reasoning before any code existed; none was measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a path is | Steps of (branching label, child count, child index), with a sibling range on the last. One cover check serves both trees. | An opaque path with a cover check in the problem: the check would be written by the code that it is meant to distrust. |
| What an unfinished pricing tree proves | Nothing. Its bound takes effect when its root is covered. | The maximum over open subtrees: depth-first search barely lowers it before the end, and every open subtree would need a stored bound. The prover opens a cheaper tree first instead. |
| Who widens the frontier | The engine. A problem only searches one subtree depth-first under a budget; the engine splits ranges and slices time. | Breadth-first and depth-first modes in each tree: the same logic twice, and a third time in the synthetic test tree. |
| Termination under tiny budgets | An open subtree carries a visit count, and a node branches after two abandoned pricing trees. | Storing the LP state in the frontier: it would no longer be a set of paths. |
| Certificates | Every closed packing node has a price certificate, leaves included (all prices equal). | A separate leaf rule: one more rule for the verifier. |
| Quantities | The whole `long` range; code subtracts from a residual and never adds demands. | A limit of 1e14, which avoids all overflow: a spreadsheet value with 15 digits would be refused. |

## Running without heuristics

Heuristics and the root prover close nearly every small instance, so a test of the packing tree has to disable them
(`--no-heuristics`). Placements then come only from round 0 and the leaves of the tree, which is too slow for real fleets.

## What went wrong

- A floor of 20 ms on the work of a node, meant to keep small budgets from disabling pruning, also let every small pricing
  tree finish inside its node. No test then sent a non-root pricing tree through the frontier. The floor now applies to
  the LP only.
- A heuristic takes a whole slot, so a killed attempt restarts from zero. With budgets growing to 12 s (26 s on slower
  cores) and 5% kills every 10 s, one round took 108 s. Dive budgets now stop at 6 s.
