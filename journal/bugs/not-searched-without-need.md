# Runs that needed no search ended as `not_searched`

- **Found by** a model that checked histories of clients' requests, and one that tested the clients.
- **Symptom.** Exit status 5 with `--max-rounds 0` on a cluster without workers, and with a `--max-hosts` that round 0 meets but the plan within `--max-moves` does not.
  Also beside the stop reason `optimal`, if the client's search for few moves had reached the bound.
- **Cause.** The outcome also followed the stop reason, for the sake of earlier releases, and knew only the delivered plan's hosts.
- **Fix.** `result.pb` records in `search_waived` that the options asked for no search. Stored results lack the field, so they keep their outcome and still verify.
- **Tests.** `CollectedResultTest.aRunWithoutRoundsOfSearchIsNeverReportedAsNotSearched` and `aLimitOnHostsThatRoundZeroMeetsNeedsNoSearch`,
  and `ResultWithoutTimeTest.aPlanThatMeetsTheBoundNeedsNoSearch`.
- **Cost.** One field.
