# A shard kept an added host beside half-empty ones

- **Found by** a model that reviewed a large pool with a tolerated failure. The start that showed it was then avoided, but its cause was not studied.
- **Symptom.** While one shard has an added host, all existing hosts count, so the region gains nothing. A shard of 200 half-empty hosts kept it in 5 of 5 searches with an LP, and in none of 3 with only local search.
- **Cause.** The dive may use added hosts if its start has one, and they cost as much as any other. Only the objective says that one of them makes all hosts count.
- **Fix.** Before the LP, local search gets a tenth of the budget to remove the added hosts, unless the volume bound excludes that. Other shards are searched as before. The original pool was not solved again.
- **Wrong guess.** The bonus for staying was blamed. The shard keeps the host without it too.
- **Test.** `AddedHostShardTest`.
