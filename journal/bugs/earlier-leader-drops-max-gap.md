# A leader of 0.5.0 or earlier cannot share a new `--max-gap`

- **Found by** a model that used a new client with earlier masters.
- **Symptom.** After `resume --max-gap 0`, a `fetch` into a new directory exits with 0 at a gap of 14.
- **Cause.** Such a leader lacks `SetMaxGap`.
- **No client can fix it.** A new directory knows only what the cluster stores for the run. In 0.5.0, `SubmitRun` ignores an existing run, `CancelRun` a stopped one, and `ResumeRun` one that is
  `target_decided`, whatever the request holds. So not even a resume id could carry the limit, and only deletion changes that run.
  On a real master of 0.5.0, the applied index was the same before and after the `resume`. A later client thus gets the same responses with and without the new limit.
- **Rejected.** Storing the limit as a second run, which `list` would show and retention would delete separately. Failing every `fetch` from such a leader, which breaks rolling upgrades.
- **Remedy.** The limit stays in its directory, whose first `resume` or `fetch` after the masters' upgrade sends it.
- **Test.** The expected failure `ClusterMaxGapTest.aNewDirectoryHasTheLastLimitUnderALeaderOfAnEarlierRelease`.
