# A `fetch` copied new rounds, but returned the former result

- **Found by** a model that tested the totals, which saw it twice and could not explain it. Another traced it in a master's log.
- **Symptom.** A directory had the result of round 18, and the cluster had stopped after round 19 for the same reason. `fetch` exited with 0 and kept round 18.
  The same happened after another directory had extended the run.
- **Cause.** It compared the stored result with the rounds that the directory had before the copy.
- **Fix.** It reads the copied rounds first, and keeps the stored result only if the audit has accepted all of them.
- **Test.** `RepeatedFetchTest`.
- **Cost.** None.
