# `apply` on the directory of a cluster ignored the totals

- **Found by** a model that tested the clients of release 0.8.0.
- **Symptoms.** Two clusters made 6 moves of a result that had exceeded `--max-moves 4`.
- **Cause.** Only the whole directory checked the totals.
- **Fix.** Before it begins a cluster, `BoundResults` checks those of the enclosing directory.
- **Tests.** `ApprovedGoalsTest.aClusterIsRefusedAloneIfTheTotalsExceedMaxMoves`.
- **Cost.** The first `apply` of one cluster verifies the results of all.
