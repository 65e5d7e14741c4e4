# `fetch` joined a cluster's damaged table into the totals

- **Found by** a model that checked records of requests.
- **Symptom.** One cluster's `migrations.csv` was truncated, and its run had continued locally or been deleted. `fetch DIR` cut the total from 21 moves to 5, as `executable`.
  For a local run it also ignored a `--max-gap` that an earlier command had stored but not applied.
- **Cause.** Both paths took the stored result without auditing its files. After a failure, the damage even counted as a new result.
- **Fix.** A local run is locked, and written again if its files are damaged or its limit on the gap differs. After a failure, the totals change only if all clusters' files pass the audit.
  Writing a result of 0.2.0 again in this way would have stated its bound for rounded demands as one for the exact demands. It now gets the arithmetic bound.
  A result of `--max-rounds 0` would have become `not_searched` if a killed `resume` had removed that limit, and now keeps its outcome.
  A model that tested this found that an unsearched result of 0.2.0 then became `executable`. That release recorded no missing search, so its results are judged anew.
- **Tests.** `FleetRunTest.aFetchJoinsNoDamagedTable` and `aFetchAppliesTheStoredLimitOnTheGapOfALocalRun`, `ResultRetentionTest.aResultThatIsDeliveredAgainLoses...`.
- **Cost.** `fetch DIR` fails while another command holds a local cluster's directory.
