# A staged result instead of a trusted estimate

**Problem.** The result was built once, after the search, so about 30 constants predicted its duration. A high estimate gave status 5 with half of the deadline unused
(30,000 VMs and 16 s: no search, and an end after 7 s). A low one gave a late result (250,000 VMs and 90 s: 105 s). On a busy machine the first round was planned for 2 ns
per work unit, took 13 to 50, and lost all its tasks.

## The first version, for single local runs

1. `ResultStager` keeps the result of a recent round in memory, checked and formatted. `StagingSchedule` limits the estimate to a fifth of the time, and extends the reserve by the measured staging.
   The last round's result races the deadline, and the staged one replaces it if it loses and no later round has changed the result.
2. The first round of a phase that does not fit gets a quarter of the remaining time instead of half. The search leaves the first round of moves up to half of the time.
3. A local driver reads from `/proc/thread-self/schedstat` how long round 0 waited for a core, and scales its first prediction.
4. The first job is planned for the workers that exist, and a wide round that had to be shortened narrows the next.

The changes were measured together, before the first staging counted twice. [The manual](../docs/design/rounds.md#the-deadline) has the rules.

### Measurements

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

### Options and wrong guesses

| Idea | Verdict |
|---|---|
| Stage the files on disk, in an open `FileTransaction` | A second transaction deletes the staging directory of the first, and the last result needs its own. Formatted bytes in memory leave only the writes, which the setup has measured |
| Publish once, and search on if the outcome is status 5 | Not built. The lost first attempt and its output cost a large input a third of a short deadline |
| Reserve 1.5 times the last staging | A staging that ordered an incumbent's moves took 5.4 s, and the last result 1.5 s, so 26% of 25 s stayed unused. The margin is now at most a tenth of the time |
| Take the wait for a core as the slowdown | It measured 3 to 4 where tasks were 7 times slower, because the compiler waits too. The excess now counts twice |
| A quarter for every first round | It dropped the follow-ups that save a Slurm launch. A round whose own search fits keeps its half |
| Stop staging when the search ends | A search that ended at once left its slow repair unprotected, and 15 s became 18. The first staging now runs beside it |
| Let a task return what it has at the job's limit | Not built. A task would no longer be a function of its input |

## Clusters, sites, and a better last round

The first version left four faults: runs on a cluster and sites had only the estimate, a better last round could be late, a lost first round left a third of the time unused, and the driver's merge obeyed no signal.

| Change | Alternatives |
|---|---|
| A cluster gets the end of its search with a reserve of at most a fifth. Its client stages as a local command does, and sends the measured end with `LimitSearch` | `ResumeRun` can move a deadline, but restarts the driver, which loses the first round and may repeat the trial process. A measurement before the submission delays the search by round 0 and one output. Neither was built |
| The runs of a site stage on one pool. Their times add up, with that of one trial of the totals | Racing the totals too would need staged records behind those that the clusters have already published. Not built |
| The staged result is published whenever the last one is late | Waiting keeps the better plan and misses the deadline. An output cannot obey a timeout, because it must replay every move. The later round stays committed, the `cause` says so, and `resume` delivers it |
| A run whose staged result has status 5 searches on into its reserve | A smaller reserve for all runs would lose the output of searched plans. Before an overtime round, a local driver waits for the staging of its last round, which may already be executable |
| A last result reuses the checked plan of the staging, and at the floor it is the staging | Otherwise the two outputs of round 0 share the cores |
| A cancellation interrupts the merge and the planning of a round of moves. A signal ends the client's repair after 2 s | Publishing the staged result soon after a signal would replace the best plan by an old one, although the deadline is far |

### Measurements

Each is one run on a machine that others used, with three cores unless stated. "Before" is the first version. The seeds are those of random inputs that combine the features.

| Input and deadline | Before | Now |
|---|---|---|
| 30,000 VMs on a cluster of two slots, 20 s | Status 5 without a search, after 12.5 s | Executable after 17.4 s, 3,768 of 3,967 hosts |
| The same, 14 s | Status 5 after 8.5 s | Executable after 13.3 s, 3,718 hosts |
| 100,000 VMs on that cluster, 45 s | 17,969 hosts and 20,084 moves, after 27.7 s | 17,467 hosts and 14,136 moves, after 41.3 s. The solver had changed too |
| 100,000 VMs on two cores, 28, 36 and 40 s | Status 5, 5 and 0, after 24.4, 27.7 and 29.6 s | Status 5, 5 and 0, after 26.2, 33.7 and 37.0 s. The first published round 0 in place of a later round |
| 82,000 VMs with spread groups, 90 s | Status 5 with 24 s unused | Status 5 with 6 s unused |
| The same, SIGTERM 1 s after round 0 | A result after 29 s, with status 0 | After 10.5 s, with status 5 |

### Wrong guesses

| Guess | What happened |
|---|---|
| The wall time of a staging predicts the last output | The stagings of 40 clusters shared three cores with three workers. Their sum ended the search after 34 of 90 s, ten clusters had no search, and 34 s stayed unused. Without the wait for the workers, the site is executable after 78 s |
| All waiting for the command's own threads ends with the search | On two cores a staging then counted 8.4 s and took about 11, because the compiler and the collector stay. Only the CPU time of the workers is subtracted |
| Only a run with a staged result needs overtime | A cluster whose first staging was still queued got the reserve of the others, and no round |
| Counting the command's own threads as a slowdown was only a bug | It gave each of 40 clusters a factor of 15, which let all of them complete a first round. `LocalWorkers.computeSharingFactor` now does that on purpose |

The late runs of 100,000 VMs on two cores, 3 of 9 with the first version, did not repeat in three more runs of either version, so their cause is unproven. That version waited without a limit for
the output of a better round, beside a merge that it could not stop. Both waits are gone.

### A search on the client of a saturated cluster

This was not built, because no variant is safe.

| Variant | Why not |
|---|---|
| Commit local rounds in the directory | The cluster continues the same run, so the two ledgers diverge, and `fetch` refuses the directory |
| Cancel the run on the cluster, and continue it locally | Every other client then gets a cancelled run, although a worker may be free a second later |
| Search in memory, and keep only the plans | `solve` runs without the optimizing compiler, so this needs worker processes. The nights of one cron host have one deadline, so all would start theirs at once, just before their outputs. The result would also differ from that of a `fetch`, and its ledger would show no search |

`resume --backend local` does the second by hand.

## When the last round is lost

Promise 5 asks for the best placement, at the deadline. If a better round's output is not complete by then, no code can keep both halves:

1. A plan is published only once the verifier has replayed it, since every reported placement must be feasible. That takes a positive time, which depends on the plan and on the machine's load.
2. The driver must decide whether to commit a round before that time is known. For any reserve, another process can take the cores after the commit, for longer than the reserve.
3. At the deadline the run then has an unchecked better plan and a checked earlier one. It can be late, publish an unchecked plan, or publish the earlier one.

Committing a round only once its output is staged would make the published plan the best *committed* one. But it discards the same work, which `resume` now delivers, and it makes every round wait for a client.
Replacing the files after the deadline would change a plan that `apply` may have started.

So the case can only be made rare. [Two causes](bugs/last-output-exceeds-its-reserve.md) within the program are gone, and [the slowest outputs](deadline-floor.md#the-order-of-a-large-plan) are 3 to 18 times faster.
What is left is a change of the load, a merge that overruns, and a round of the overtime, which takes that risk on purpose because the staged result has exit status 5.

## The time that the moves leave

A large run with a gap can end 30% before its deadline, if its rounds of moves need less than their reserve. `UnusedTimeTest` shows it, and is expected to fail.
The search for hosts could go on, but a better incumbent restarts the moves, and the time left is then less than they took: 25 s against 35 to 45 s in [six large nights](large-run-ends.md#six-fresh-nights).
The result would be that incumbent with exit status 5, in place of an executable plan. A fix needs rounds of moves that continue from the plan of an earlier incumbent. They would also give a
`fetch` a plan during the search for hosts. Neither was built.

## What remains

- **The estimate is not deleted.** It decides whether a run stages and when it begins. A burst of runs in one process and a site of over 128 clusters have only the estimate, because staging would double their outputs.
- **The floor is high for some inputs.** 82,000 VMs with `--minimize cost` and `--window` needed 45 s on three busy cores, most of it to order the moves of round 0.
- **The totals of a site do not race the deadline.** They have a measured reserve, which limits on the totals can exceed if they select much larger plans.
- **A staging is the wrong measure once a round of moves has committed,** until the next one. It has ordered moves that the last result finds ordered: 22 s against 7 s at 82,000 VMs.
- **A leader does not interrupt the merge of a cancelled run.** Its client does not wait for it.
- **A reloaded driver forgets its measurements,** although the last manifest has them. A local resume also keeps a Slurm run's `--launch-cost`, and ends that much earlier.
