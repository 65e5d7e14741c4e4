# `resume` exited with 0 for the unordered moves of 0.1.0

Found by a model that tested plans and result files.

- **Symptom.** Executed from top to bottom, they put 1,866 of 1,000 on a host. After a rewrite and the loss of `result.pb`, the placement changed too.
- **Cause.** [Keeping that plan](plan-of-first-release-replaced.md) also kept its `migrations.csv`, and only ordered moves were recovered from the tables.
- **Fix.** `resume` and `fetch` keep the placement, order its moves, and replay them like any others.
- **Test.** `ResultRetentionTest.aResumeOrdersTheMovesOfTheFirstRelease`, which failed before. Each of 817 generated results kept its placement and the actions of its hosts, and verified.
- **Cost.** `migrations.csv` changes once, and `hosts.csv` may gain temporary and spare hosts.
