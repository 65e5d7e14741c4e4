# Without `result.pb`, intact tables were replaced

- **Found by** a model that tested how results are written again.
- **Symptom.** `resume` delivered another plan for the same round.
- **Cause.** The plan was derived again, with another time budget.
- **Fix.** If the derived plan differs from tables that agree with `result.json` and pass the replay, the new record is encoded from the tables.
- **Test.** `ResultRetentionTest.aMissingRecordKeepsAPlanThatDependsOnTheRemainingTime`.
- **Cost.** `trade_offs` then holds only the delivered plan, until the next round.
