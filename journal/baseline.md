# Baseline

The first version that ran the whole job is commit `24bf5d3` ("Compare whole runs with brute force and re-prove each"),
tagged `baseline`. Later versions are timed against it.

It has `solve`, `resume`, `status` and `verify` on a multi-process cluster, weighted local search, the proximal pattern LP,
backtracking LP dives, both trees, and a root prover that hands the LP's own prices to the pricing tree. It lacks
discounted prices, cuts, beam dives and the simplex for tree nodes. The README and the planted-branching test came a few
commits later; they do not change what it computes.

The comparison with release 0.2.0 is in [figures-0.2.0.md](figures-0.2.0.md#against-release-010).
