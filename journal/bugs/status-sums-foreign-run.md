# `status` added a foreign run to the totals

Found by a model that tested how results are written again.

- **Symptom.** It exited with 0, and advised a `resume` that always failed. If the first run was the foreign one, that error named the second. No message said how to repair a truncated `result.pb`.
- **Cause.** Only the commands that write totals compared the runs, and they took the first for right.
- **Fix.** `status` compares them too once none is active, and then fails without totals. The error names both runs, and that of `result.pb` its repair.
- **Not changed.** For a damaged `run.pb` the next command is `verify`, which names the file, because no command can rebuild it.
- **Tests.** `FleetFailureTest.theStatusReportsAFirstRunOfAnotherInput`, `aRunWithOtherMoveOptionsJoinsNoTotals` and `theErrorForADamagedResultRecordNamesItsRepair`. All failed before.
- **Cost.** While the totals are outdated, `status` reads each input once more.
