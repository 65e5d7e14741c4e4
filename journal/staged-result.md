# A staged result instead of a trusted estimate

**Problem.** The result was built once, after the search, so about 30 constants predicted its duration. A high estimate gave status 5 with half of the deadline unused
(30,000 VMs and 16 s: no search, and an end after 7 s). A low one gave a late result (250,000 VMs and 90 s: 105 s). On a busy machine the first round was planned for 2 ns
per work unit, took 13 to 50, and lost all its tasks.

## What was built

1. `ResultStager` keeps the result of a recent round in memory, checked and formatted. `StagingSchedule` limits the estimate to a fifth of the time, and extends the reserve by the measured staging.
   The last round's result races the deadline, and the staged one replaces it if it loses and no later round has changed the result.
2. The first round of a phase that does not fit gets a quarter of the remaining time instead of half. The search leaves the first round of moves up to half of the time.
3. A local driver reads from `/proc/thread-self/schedstat` how long round 0 waited for a core, and scales its first prediction.
4. The first job is planned for the workers that exist, and a wide round that had to be shortened narrows the next.

The changes were measured together, before the first staging counted twice. [The manual](../docs/design/rounds.md#the-deadline) has the rules.

## Measurements

All ran on a shared machine, once each unless a count is given. "Busy" is four cores with about five to nine runnable threads each, on which both versions ran at the same time.

| Input and deadline | 0.8.0 | Now |
|---|---|---|
| Busy, 8 s, eight nights of 300 and 1,000 VMs | 0 executable, 1 late | 7 executable, none late |
| Busy, 15 s, the same | 8 executable | 7. The other moves 168 of 300 VMs, and 0.8.0 had accepted 221 |
| 30,000 VMs, 16 s | No search, ends after 7 s | Executable, 3,673 hosts |
| 30,000 VMs, 13 s | No search at 12 and 14 s, ends after 6 s | Executable, 3,733 hosts |
| 30,000 VMs, 10 s | No search, ends after 5 s | Status 5 after 9 s |
| 100,000 VMs, 25 s | No search, ends after 12 s | Executable after 22.5 s, 18,546 of 20,845 hosts |
| 100,000 VMs, 40 s | 16,450 hosts and 30,768 moves, after 23 s | 15,878 hosts and 60,209 moves, so `moves_not_searched`, after 33 s |
| 250,000 VMs with spread groups and `--max-moves`, 90 s | Status 0 without a move, after 105 s | The staged round 0 with status 5, after 89 s. Status 0 after 77 s with [a cheaper repair](bugs/excluded-incumbent-is-ordered.md) |
| Two nights of 1,000 VMs, one round and their moves, 20 s, three runs each | 7.4 to 18.5 s | 6.5 to 9.6 s |

The last row is within the machine's noise. The row of 40 s shows a cost of using the time: a tighter incumbent is harder to reach with few moves.

## Options and wrong guesses

| Idea | Verdict |
|---|---|
| Stage the files on disk, in an open `FileTransaction` | A second transaction deletes the staging directory of the first, and the last result needs its own. Formatted bytes in memory leave only the writes, which the setup has measured |
| Publish once, and search on if the outcome is status 5 | Not built. The lost first attempt and its output cost a large input a third of a short deadline |
| Reserve 1.5 times the last staging | A staging that ordered an incumbent's moves took 5.4 s, and the last result 1.5 s, so 26% of 25 s stayed unused. The margin is now at most a tenth of the time |
| Take the wait for a core as the slowdown | It measured 3 to 4 where tasks were 7 times slower, because the compiler waits too. The excess now counts twice |
| A quarter for every first round | It dropped the follow-ups that save a Slurm launch. A round whose own search fits keeps its half |
| Stop staging when the search ends | A search that ended at once left its slow repair unprotected, and 15 s became 18. The first staging now runs beside it |
| Let a task return what it has at the job's limit | Not built. A task would no longer be a function of its input |

## What remains

- **Clusters and sites have only the estimate,** so its constants are not deleted. A cluster needs a call that moves the end of its search once the client has measured its output.
  A site needs staged totals. A local run also keeps the estimate as its least reserve, up to the fifth, because the proof check runs in it.
- **A large run whose first round is lost can still leave a third of its time,** because the reserve is that of a searched plan: 100,000 VMs on two cores ended after 24 of 36 s.
- **Unexplained late runs.** On those two cores, with 36 or 40 s, 3 of 9 runs were late by 3 to 31 s, and 1 of 4 of release 0.8.0 by 65 s. Other processes may have used the cores. Five runs under a profiler did not repeat it.
- **The floor is still high for some inputs.** 100,000 VMs with their own `allowed_hosts` and `--tolerate-failures 1` need 76 s for reading, round 0 and one output.
- **A saturated cluster still gives status 5,** while the client's cores are idle. The client could search from round 0, and keep the plans in its result.
- **A staging is the wrong measure once a round of moves has committed,** because it has ordered moves that the last result finds ordered. Timing the fallback apart would return that time to the search.
- **A better last round can still be late.** The first version published the staged result of any earlier round, and [replaced a searched plan by round 0](bugs/staged-round-zero-replaces-searched-plan.md).
  Keeping both promises needs an output that obeys a timeout.
- **Ordering moves obeys neither a timeout nor SIGTERM.** The first merge of a pass orders the incumbent on the driver, without a reserve. Each sharded instance should get the task `INCUMBENT`.
- **A reloaded driver forgets its measurements,** although the last manifest has them. A local resume also keeps a Slurm run's `--launch-cost`, and ends that much earlier.
