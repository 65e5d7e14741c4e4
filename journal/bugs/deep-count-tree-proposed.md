# A count prover proposed a tree that it had given up as too deep

**Found by** a model that reviewed the proofs. A test with 700 anti-affinity pairs reproduced it.

**Cause.** `CountProver` took a pass that stopped at the depth limit of 400 for one that ran out of budget. The frontier has no limit on depth, so each round could
add 400 levels and as many open subtrees for each task.

**Fix.** Such a pass leaves no certificate. A pass that runs out of budget earlier is still proposed, for a limited number of rounds.

**Test.** `CountProverTest.aPassThatReachesTheDepthLimitLeavesNoCertificate`.

**Cost.** A bound whose tree is deeper than 400 levels is left to the other provers.
