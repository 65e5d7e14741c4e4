# `verify` reported an intact run as damaged beside a `resume`

Found by a model that tested plans and result files.

- **Symptom.** `rounds.jsonl has 7 lines for 2 committed rounds`.
- **Cause.** It read the store before that file.
- **Fix.** It counts the lines first, and ignores later ones. If a check fails and `result.json` has changed meanwhile, it says so and asks for a repetition; that branch has no test.
- **Test.** `ResultRetentionTest.anAuditIgnoresTheRoundsThatAreCommittedAfterItsStart`, which failed before.
