# A truncated `result.json` of 0.1.0 stopped `resume` and `fetch`

Found by a model that tested how results are written again.

- **Symptom.** They exited with 1. After the deletion of the file, they delivered another placement.
- **Cause.** That file is the only record of such a result.
- **Fix.** Damaged content counts as no record. A run of 0.1.0 then keeps its `placement.csv` if that is feasible, has the hosts of the last round and agrees with `migrations.csv`.
- **Test.** `ResultRetentionTest.aTruncatedResultOfTheFirstReleaseIsWrittenAgain`, which failed before.
- **Cost.** The placement may stem from an earlier round with as many hosts.
