# `fetch` and `resume` exited with 0 although plan files were missing or truncated

- **Found by** a model that tested the clients.
- **Cause.** A final result was read from `result.pb` and returned without a look at the tables.
- **Fix.** Both commands let the verifier audit the files, and write them again from the stored plan if it objects.
- **Test.** `ResultRetentionTest.aResumeOfAFinalResultRestoresEachMissingOrTruncatedFile`.
- **Cost.** One replay of the plan. An edit of a table other than `next-hosts.csv` is undone.
