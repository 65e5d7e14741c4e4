# A directory with a client's round 0 never got its result after an upgrade

**Found by** a model that tested the upgrade.

**How it showed.** A run of 0.3.0 was queued, and `fetch` computed round 0 itself. The upgraded leader then solved it. `fetch` and `resume` of that directory failed for good,
with "Round 1 has parent manifest". A client of another build also gave no result for a run that ended without a round.

**Cause.** Round 0 names the code version that computed it, so two builds give different hashes, and a store could only grow.

**Fix.** If the cluster's round 1 has another parent, the client appends the cluster's round 0 to its log, which replaces its own in one atomic step. So a client of
any build may compute round 0.

**Failed attempt.** Sending the client's round 0 with the submission covered only runs that the cluster did not have yet, and took two writes.

The first form of this fix replaced round 0 only on seeing round 1. A model that tested it found that a `resume` after the deadline computed its own round 0 at once, and
that every second one then failed, because that commit preceded the cluster's response. The cluster's round 0 now always replaces it, and a late `resume` first waits for the cluster.

**Tests.** `CollectedResultTest.aFetchReplacesTheRoundZeroOfAClientOfAnEarlierRelease` and `theClustersRoundZeroReplacesOneThatTheClientCommitsWhileItWaits`.

**A killed command.** If the command was killed before it wrote its result, `result.json` named the replaced round, and `verify` rejected it. That round stays in the log, so such a
result is now audited against it, and `rounds.jsonl` against either ledger. The test is `CollectedResultTest.theResultOfAReplacedRoundZeroStaysVerifiable`.

**Cost.** Earlier releases cannot read a directory whose round 0 was replaced.
