# A bound was left unchecked although the deadline had room

**Found by** a model that read the records of 0.3.0. The test of a planted false optimum had been given three minutes of pretended run time after it failed.

**How it showed.** On a loaded machine, a planted false optimum was delivered as `optimal` with `proof_check` `owed` and exit status 0 in 10 of 12 runs,
with nearly 30 minutes left. The proof of the moves was owed on 44 of 182 nights.

**Cause.** The check was limited to half a second or a third of the run's cost. A check whose batch job failed, as when the workers have another
code version, was also owed.

**Fix.** Only the deadline and `--max-worker-seconds` limit the check, for hosts and moves alike. Without the old limit, a job that finds no worker would
hold the result back until the deadline, so the command's own process starts the check too once the job has failed or is late. The first verdict counts.

**Rejected.** Cancelling the late job: its estimate can be ten times too low, and one machine may not finish what 400 cores nearly had.

**Tests.** `ResultCheckTest.aFalseOptimumFailsTheRunAndKeepsThePlacement` has a short run's real budget again, beside the long one, and `MoveProofTest`
requires `passed`. `aFalseOptimumIsRefutedAlthoughTheJobOfItsCheckFails` and the two tests of `BoundCheckTest` that end in `InThisProcess` failed
before the fix. `ProofBudgetTest` has the limits.

**Cost.** A run whose proof is large takes longer. [performance.md](../../docs/performance.md) has the comparison.
