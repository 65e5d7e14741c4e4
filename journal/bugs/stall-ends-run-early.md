# One stalled commit, or two slow launches, ended a run long before its deadline

- **Found by** a model that read the batch framework.
- **Symptom.** After a commit or two launches of 11 minutes, `RoundClock` had no time for a search in the remaining 10.
- **Cause.** It reserved twice the longest recent commit, and expected the launch to be as slow again.
- **Fix.** Beyond 5 s, a commit counts as at most twice the previous one, and a measured launch as at most half of the remaining time.
  A paused attempt still lowers the budget of a round near the deadline, which ends no run.
- **Test.** `RoundClockTest`.
- **Cost.** A last round may be cut short or abandoned at the cutoff, where the run would have stopped before it.
