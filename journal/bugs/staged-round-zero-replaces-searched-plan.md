# The staged round 0 replaced a searched plan that was 0.4 s later

- **Found by** a model that tried to break the staged result before its release.
- **Symptom.** 100,000 VMs on two idle cores with 28 to 32 s got round 0 and status 5, although round 2 had a plan. The stop was `deadline_without_search`, and `status` said `interrupted`.
- **Cause.** The only staging was that of round 0, which had no moves to order or replay, so the reserve was too short. `status` ignored a result of an earlier round.
- **Fix.** A staged result replaces only one with the same incumbent, bound and stored plans. The first staging counts twice, as far as the estimate agrees. A staged result stops with `deadline`, and `status` shows it.
- **Test.** `StagingScheduleTest.theOutputOfRoundZeroCountsTwiceAsFarAsTheEstimateAgrees` and `StagedResultTest.theStagedResultReplacesOnlyOneThatWouldBeLate`.
- **Cost.** That night now starts no round, and ends with a truthful status 5 within 4 s of its deadline.
- **Later,** the wait for a better round [made results late](better-last-round-is-late.md). The staged result now replaces it again, and says so.
