# A night ended with status 5 while much of its deadline was unused

- **Found by** a model that checked the promises on a busy machine, and by one that reviewed the design.
- **Symptom.** 30,000 VMs with 16 s ended as `not_searched` after 7 s, on idle cores. On a busy machine, 300 VMs with 8 or 15 s had status 5 in four of five runs.
- **Cause.** The estimated reserve came first, however short the deadline was. The first round of each phase was planned for warm code on idle cores, and a late task yields nothing.
  After `--max-rounds 0`, the tasks of the migration phase also counted as a search, so the first real one lost its priority.
- **Fix.** [A staged result](../staged-result.md) protects the deadline, so the estimate takes at most a fifth. A first round is planned for the measured contention, with a margin.
  `RoundReport.hasSearchResult` is the one test of whether a round has searched.
- **Test.** `StagedResultTest`, `StagingScheduleTest` and `FirstResultTest`.
- **Clusters and sites** [followed later](estimate-ends-search-of-cluster-and-site.md).
