# A hung read on the leader hung `cluster backup` for good

- **Found by** a model that tested the operator's tools.
- **Symptom.** The cluster stayed `healthy`, and the command still hung after another master had become the leader.
- **Cause.** The backup read its packs outside the `ReadWatchdog`, and nothing cancelled its call.
- **Fix.** The read is watched. The calls of `backup`, `add-master` and `remove-master` are cancelled and repeated when their leader is lost. They also use the address at which the client has reached it.
- **Test.** `BlockedLeaderTest.leaderWhoseReadHangsGivesWay`, `LeaderCallsTest`.
