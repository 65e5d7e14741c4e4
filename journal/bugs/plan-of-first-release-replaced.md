# The intact plan of 0.1.0 was replaced

- **Found by** a model that tested how results are written again.
- **Symptom.** After a killed rewrite, or without `root-prices.json`, `resume` delivered another placement for the same round.
- **Cause.** The tables were kept only if all files passed the audit. A rewrite also deleted `result.json`, the only record, before `result.pb` existed.
- **Fix.** An intact `placement.csv` is kept, and the other files follow from it. The old record is written to `result.pb` before the replacement.
- **Test.** `ResultRetentionTest.aMissingFileOfTheFirstReleaseKeepsItsPlacement` and `anInterruptedRewriteKeepsThePlanOfTheFirstRelease`.
- **Cost.** A repaired `hosts.csv` also lists the spare hosts to add, which 0.1.0 omitted.
