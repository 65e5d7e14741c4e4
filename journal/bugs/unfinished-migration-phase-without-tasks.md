# A run in its migration phase failed after an upgrade

**Found by** a model that tested the upgrade from 0.2.0 to 0.3.0.

**How it showed.** A run whose migration phase 0.2.0 had begun ended with "IllegalStateException: The request of round 12 yields no task",
on the cluster and with every `resume`.

**Cause.** `RefinementRecord.finished` says whether the planner that wrote it had a further task. `RoundLoop.planStep` trusted it, and the
planner of 0.3.0 has no task for a plan near its bound.

**Fix.** `RoundLoop` asks the present planner. If that has no task, it commits a round without tasks, which keeps the plans and derives the record again.

**Rejected.** Deriving `finished` in the upgrade round alone. A search round also copies the record while the bound and the slot limit, which
the planner reads, may change. Stopping without a commit would leave `migration_phase` `incomplete` for good, with a `resume` that does nothing.

**Test.** `RefinementTest.unfinishedRefinementEndsIfTheResumingPlannerHasNoTaskForIt` failed with the same exception. The original case, a
rolling upgrade of three masters of 0.2.0, now finishes, and both kinds of `resume` exit with 0.

**Cost.** One more round without tasks in such a run.
