# A `resume` that starts slowly misses the last rounds of a detached run

- **Found by** a model that paused a `resume` for 8 s at its start.
- **Symptom.** It ends as `deadline` two or three short rounds before its cluster. `fetch` then has them.
- **Cause.** The start-up time, up to 10 s, is the reserve for the output. So the cutoff precedes the end of the search that the submission has set.
- **Open.** Two fixes were built and rejected. Each column is four runs of 1,000 VMs with a deadline of 50 s, on a busy machine. The slow client was stopped for 85% of every 100 ms.

  | Reserve of a plain `resume` | Rounds missed after one stall | Rounds missed by a slow client | Late results of a slow client |
  |---|---|---|---|
  | The start-up time, as now | 2 or 3 | 2 or 3 | None |
  | Its longest step counts as twice the others at most | 1 or 2 | 2 or 3 | None |
  | Independent of the start-up | 0 | 0 | One, by 1.5 s |

  The first does not remove the fault. The second trades it for a missed deadline, which no later command can repair.
- **Test.** The expected failure `DetachedReserveTest.aResumeWithASlowStartWaitsForTheEndOfTheDetachedSearch`.
