# A result without `result.pb` was taken for one of 0.1.0

- **Found by** a model that tested commands on several clusters.
- **Symptom.** `fetch` ended with an internal error, or with 0 and no repair.
- **Cause.** Release 0.1.0 wrote no such file, and its results have no ordered moves.
- **Fix.** A `result.json` with an `outcome` is not converted, so the result is derived from the rounds again.
- **Test.** `FleetFailureTest.aMissingResultRecordIsWrittenAgain`.
- **Cost.** Without a complete migration round, that plan can differ from the lost one. See `missing-record-replaces-plan.md` for the fix of that.
