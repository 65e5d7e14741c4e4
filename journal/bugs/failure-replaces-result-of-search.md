# A failed command still replaced some results of a successful search

- **Found by** a model that fixed the result files, by reading.
- **Symptom.** A failed `resume` wrote `failed` over a result such as `max_gap_exceeded` or `hosts_missing`, and over an executable one that lacked a file.
- **Cause.** A result was kept only if its plan could be executed, and if a successful command would not have written it again.
- **Fix.** New rounds of a failure replace only a `not_searched` or `failed` result, since the initial placement must not outlast a search. A refuted bound is still written. Totals are not derived from a damaged table that a failed cluster has kept.
- **Test.** `ResultRetentionTest.aFailureWithoutANewRoundKeepsTheResult`, `FleetFailureTest.aFailedSearchOfOneClusterKeepsTheTotals` and `failedTotalsJoinNoDamagedTableThatAFailedClusterHasKept`.
- **Cost.** The later rounds, and the repair of a damaged file, need a command that succeeds.
