# `resume` discarded an edit of `next-hosts.csv` although the plan was the same

Found by a model that tested plans and result files.

- **Symptom.** A host that the user had set to `maintenance` was `on` again.
- **Cause.** The comparison used all stored plans in `result.pb`, which change with further rounds or may be lost.
- **Fix.** Equal tables beside a `result.json` also count as the same plan. Without that file, the tables may be newer than `next-hosts.csv`.
- **Test.** `ResultRetentionTest.aLostRecordKeepsAnEditOfTheNextHosts`, which failed before.
