# A delayed request moved the run's deadline by its delay

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** With the master paused for 15 s during a submission, a run with `--deadline 30s` ended after 41 s.
- **Cause.** `SubmitRun` and `ResumeRun` carried the remaining time, which does not shrink in a socket's buffer.
- **Fix.** Each attempt first reads the leader's monotonic clock, and also sends the deadline in that clock. Both values are upper bounds, and `LeaderClock` takes the earlier.
- **Rejected.** The absolute time alone: a delayed response to the first call would make it too early, or a delayed request too late.
- **Test.** `ClusterResumeTest.aDelayedRequestDoesNotMoveItsDeadline`.
- **Cost.** One more round trip for each submission and each new deadline. If both calls are delayed, the deadline still moves by the shorter delay.
