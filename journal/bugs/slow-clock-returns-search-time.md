# A clock that went back during an outage returned time that a run had used

- **Found by** a model that tested the cluster, by reading.
- **Symptom.** One or two masters restart, and a wall clock has been set back meanwhile. Open runs got up to 10 minutes back that had passed before the outage.
- **Cause.** The cluster clock never resumes before the last time in the log, but a round's commit had no time.
- **Fix.** It has one, in a field that earlier releases ignore.
- **Rejected.** Recording the clock more often, which adds log entries on failing and full disks.
- **Test.** `ClockFaultTest.slowClockAtARestartReturnsNoTimeBeforeTheLastRound`.
- **Cost.** 7 bytes for each round.
- **Not changed.** The time from the last round to the restart is still not counted. Of two clocks that disagree, a slow one cannot be told from a
  [fast one](one-fast-clock-deletes-runs.md), and believing the later one deletes runs. An attached client keeps the deadline on its own clock.
