# An unfinished search for moves exited with 0

- **Found by** a model that reviewed the design, and by one that ran a pool of 100,000 VMs on 200 workers.
- **Symptom.** The plan had 93,047 moves and exit status 0, although one more host of 3,398 needed 19,075. Any `--window` gave status 0 even if the search had not started.
- **Cause.** The outcome judged how the run went. At a deadline, `MigrationPhase.acceptsPlan` accepted any plan once one task had returned, even one that only computes a bound.
  A window counted as a limit on the number of moves. A pass of which one shard of 40 had returned counted as whole, and could end the search.
- **Fix.** `acceptsPlan` is deleted. `MigrationPhase.needsSearch` judges the plan, its bound and its trade-offs. A pass counts the work of the shards that returned, and
  ends the search only with all of them. A round without a shard counts as no search, and no longer suppresses the command's own repair.
  `resume --max-moves` delivers a stored plan. See [the decision](../needless-moves.md).
- **Test.** `NeedlessMovesTest`, `MigrationPhaseStateTest`, `RegionFallbackTest` and `ShardSearchTest.aPassCountsOnlyTheShardsThatReturnedAndEndsNoSearchWithoutAll`.
- **Cost.** More short or overloaded nights end with status 5.
