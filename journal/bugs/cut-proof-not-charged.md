# The search of a certificate with cuts was not charged

**Found by** a model that reviewed the proofs.

**How it showed.** The round's work, and so the estimate of that proof's check, was near 0 whatever the enumeration took.

**Cause.** `CutProof` enumerates once for all subtrees of a task. A charge would have exhausted the budget and left the other subtrees open.

**Fix.** `WorkBudget.chargeFixedWork` records the work and leaves the remaining budget as it was.

**Test.** `CutProofTest.searcherReportsItsEnumerationAndLeavesTheBudgetForFurtherSubtrees`.
