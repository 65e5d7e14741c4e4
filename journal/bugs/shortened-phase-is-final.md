# A migration phase whose rounds were all shortened could not be resumed

**Found by** a model that reviewed the proofs. The manual had been given an exception for it.

**How it showed.** Under a short deadline the phase ended with a bound of 5 moves instead of 10, and `resume` did nothing.

**Cause.** `TaskSelector` plans no task for a small gap, and a plan without tasks ends the phase for good. It did so even if no round had had its whole budget.

**Fix.** The engine plans round 1 until one has had its whole budget. In that case the selector repeats the first tasks unless the plan meets its bound.

**Test.** `MigrationProblemTest.smallGapEndsThePhaseOnlyAfterARoundWithItsWholeBudget`.

**Cost.** Such a run now uses the rest of its deadline. A phase that an earlier release has committed as finished stays so.
