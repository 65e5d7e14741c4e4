# `--max-hosts` above the usable hosts gave exit status 7

Found by a model that tested the plans against an oracle.

- **Symptom.** With three hosts, one in maintenance, and `--max-hosts 3`, the plan added a host although two sufficed. `resume` changed nothing.
- **Cause.** The search stopped at the first placement that answered the question.
- **Fix.** The usable hosts are a second objective target, which must be decided too. A master of an earlier release ignores it.
- **Rejected.** Lowering the only target: a bound above it would stop the search before the question is answered.
- **Test.** `UnplannedRowRunTest.maxHostsAboveTheUsableHostsAddsNoHost`, which failed before.
