# The checkers accepted an `unplanned.csv` that contradicted the outcome

Found by a model that tested the [relocations](early-relocations-overfill-a-host.md) with forged and stored files.

- **Symptom.** A result with exit status 10 verified although a target was overfilled, if another row had no target. `resume` kept such a result of 0.5.0.
- **Cause.** The checkers inferred from the rows that the plan was blocked, and never read `outcome`.
- **Fix.** Beside an outcome that allows the execution, every target must fit in time, and a VM that must leave first needs a target and exit status 10.
- **Test.** `UnplannedRowRunTest.bothCheckersRejectABlockedPlanBesideAnOutcomeThatAllowsIt`, which failed before.
