# A failed `resume` replaced an executable result

- **Found by** a model that fixed the result files, by reading.
- **Symptom.** A `resume` committed a round and then failed. `result.json` changed from `executable` to `failed`, and the plan that could have been executed was gone.
- **Cause.** A failure kept the earlier result only if that was of the last round.
- **Fix.** It also keeps one of an earlier round whose plan may be executed. The command still reports the failure, and a refuted bound is still written.
  Limits on a site's totals can select another plan of such a result. That was written as the last round's, with the earlier bound; it now keeps its own round.
- **Rejected.** Keeping every earlier result: the initial placement would then outlast all rounds of a search.
- **Test.** `CollectedResultTest.aFailureAfterNewRounds...` (two tests), `ResultRetentionTest.anotherPlanOfAnEarlierResultIsDeliveredForItsOwnRound`.
- **Cost.** The better plan of the later rounds needs another `resume`, with `--deadline` if that has passed, or for one cluster a `fetch` into a new directory.
