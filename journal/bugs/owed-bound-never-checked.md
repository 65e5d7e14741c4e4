# A bound stayed unchecked although the deadline had room

**Found by** a model that tested the requests, on the fix that checks a bound whenever the deadline allows.

**How it showed.** After Ctrl-C during the proof check, `resume` returned the stored result with `proof_check` `owed`, although 25 minutes remained. By reading: a check
whose batch job failed ended as `owed` if it fitted the command's process at once, but not after the job's timeout.

**Cause.** `resume` and `fetch` took every optimal result with intact files as final. `BoundCheck` offered its fallback only after the whole timeout.

**Fix.** A stored result with an owed bound is written again while the deadline has room, with the same plan. The fallback exists whenever the check fits
the process, and starts at once if it cannot wait.

A model that tested the first form of this fix found that the new check ignored Ctrl-C. It now gets the run's requests to stop. The test covers a request before the check;
one during it was tried on real processes.

**Tests.** `ResultWithoutTimeTest.aResumeBeforeTheDeadlineChecksAnOwedBound` and `BoundCheckTest.checkRunsInThisProcessIfItsJobFailsAndCouldTimeOutOnlyAfterTheDeadline`.

**Cost.** Near the deadline, a check can run twice at the same time.
