# `verify` rejected an intact result of 0.4.0 or 0.5.0 that missed a limit

Found by a model that reviewed [a related fix](stored-outcome-changed-by-the-search-for-targets.md), by reading.

- **Symptom.** `absorbed_failures is 1, expected 0` for a `max_hosts_insufficient` result. None of 3,208 generated results of the six releases had it; the test's input is constructed.
- **Cause.** Since 0.6.0, a stored plan gets other targets if its own would overfill a host. `verify` derived the field from those, although `unplanned.csv` still had the earlier ones, which are harmless under such an outcome.
- **Fix.** If the file has exactly the earlier targets, the fields are derived from them. The check of the targets themselves is unchanged.
- **Rejected.** Keeping the earlier targets under every such outcome: results that 0.6.0 has written again have the new ones, and a new `--max-gap` can make the plan executable.
- **Test.** `StoredRelease050Test.aRunThatMissesItsHostLimitVerifiesBeforeAndAfterARewrite`, which failed before.
