# A kill left plans that together exceeded `--max-moves`

- **Found by** a model that read the delivery of several clusters.
- **Symptom.** After a kill or a failure before the totals, each finished cluster had an `executable` plan that used the whole limit.
- **Cause.** A cluster published its own selection at once, and the totals replaced it.
- **Fix.** Under a limit on moves, the clusters are published only with the totals. A result that refutes a bound is still published at once.
- **Tests.** `FleetRunTest.noClusterHasAPlanBeforeTheTotalsDivideTheLimitOnMoves`.
