# One killed element excluded its healthy node

- **Found by** a model that tested Slurm runs under faults.
- **Symptom.** With the other node full, the retry was pending for 70 s, and the round was cut short.
- **Cause.** A claim marked only the arrays of the last query as used. After a claim before the first query, the killed element looked like one that cannot start on its node.
- **Fix.** A claim also marks its own array.
- **Test.** `UnusedArraysTest`.
