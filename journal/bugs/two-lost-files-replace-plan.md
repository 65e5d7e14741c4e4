# Open: the loss of `result.pb` and a second file replaces the plan

Found by a model that tested [the ordering of earlier moves](unordered-moves-are-executable.md).

- **Symptom.** Without `result.pb` and either `result.json` or `migrations.csv`, the next `resume` of such a run delivers another valid placement. Release 0.6.0 does so too.
- **Cause.** An ordered plan is recovered only from both tables and the hashes and counts in `result.json`.
- **Why it is open.** No fix was tried: it was found too late for a change to be tested.
- **Test.** `ResultRetentionTest.theLossOfBothRecordsKeepsTheOrderedPlanOfTheFirstRelease`, an expected failure.
