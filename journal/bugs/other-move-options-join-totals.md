# A run with other options for moves joined the totals

- **Found by** a model that tested how results are written again.
- **Symptom.** After one cluster was restored from another `solve` of the same input, the totals exceeded `--max-parallel-moves`, and `verify` accepted them.
- **Cause.** Only the inputs of the clusters were compared.
- **Fix.** The totals and `verify` require equal limits and prices of moves in all clusters.
- **Test.** `FleetFailureTest.aRunWithOtherMoveOptionsJoinsNoTotals`.
