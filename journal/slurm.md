# Mapping a round onto a Slurm array

**Problem.** A round has several tasks per worker, so 400 workers exceed the default `MaxArraySize` of 1,001. A shared
cluster may start only some elements, and each element pays for a cold JVM: the first task started 1.9 to 2.2 s after
`sbatch` on an idle one-node Slurm with `batch_sched_delay=0`.

| Option | Assessment |
|---|---|
| One element per task | Not built. It needs several arrays per round, and one launch per task: a measured round of 32 tasks had 5 s of work in all |
| A fixed task list per element | Not built. One element that stays pending holds up the round |
| Elements claim tasks by renaming files | Chosen. That round took 3.9 s on 4 elements. Any one element can finish a round |

Findings from the manual of Slurm 22.05 and from tests:

- A requeued job waits for `cred_expire`, 120 s by default, which is longer than most rounds. So a requeued element counts
  as lost and is replaced. Its restart count is part of each claim, since its job id does not change.
- A finished job disappears after `MinJobAge`, and `sacct` needs a database. So only files decide completion.
- The manual warns against polling `squeue`. It is called every 5 s, which is also the cost of noticing a lost element.
- `SQUEUE_*` and `SCANCEL_*` variables filter results, and would make running elements look lost. They are removed.
- Jobs are addressed by name, because an `sbatch` that times out may have been accepted.

**A wrong first design.** The backend's constructor checked the options with `sbatch --test-only` (commit "Add the Slurm
backend"). That ran before round 0 and outside any time limit, so a hung controller could have cost the result. Every call
now runs inside a job's time limit, or after the result. With `slurmctld` stopped by SIGSTOP and a deadline of 8 s,
result.json was written after 7.4 s; the process exited 15 s later, after its clean-up had timed out.

`measured-bind5-k03` with 4 workers gave the same digests on both backends in all rounds up to its proof.

Not tested: NFS, more than one node, and `max_array_tasks`.

## Limits that make an array pend forever

With `EnforcePartLimits=NO`, the default, `sbatch` accepts a time above `MaxTime`, and the array pends until the deadline.

| Option | Outcome |
|---|---|
| Read `MaxTime` with `scontrol` | Not built: it misses QOS and association limits, and needs the partition that Slurm will choose |
| `--time-min` | Not built: backfill may then shorten every element, also where no limit applies |
| **React to the pending reason or the rejection** | Chosen. Our own `--time` is dropped and the array resubmitted. A reason that persists fails the run |

A wrong guess: the manual's `PartitionTimeLimit` is not what `squeue` shows first. On 22.05 the reason is `PartitionConfig`
until the next scheduling pass, and the first version failed the run on it. That reason now only drops our `--time`.
`--clusters` is tested with wrapper scripts, because a second cluster needs an accounting database.

## One attempt policy

Slurm had 3 failures or 8 attempts and a threshold of 3 x budget + 10 s; the cluster had 4 failures or 24 losses and a
prediction. Both now use `AttemptPolicy`. Slurm supplies a fixed slowdown of 2 and a start cost of 20 s, which gives
3.2 x budget + 10 s. Which worker gets a duplicate, and backups at the end of a job, remain the cluster scheduler's own.

## Pending reasons, second pass

A wrong account pended until the deadline and exited 0. The pattern held the manual's names, `AccountNotAllowed` and
`QOSNotAllowed`, but 22.05 prints "Job's account not permitted to use this partition (...)". The seven wordings in the
`slurmctld` binary all contain "use this partition". Checked against `slurmdbd` with `AllowAccounts`, `DenyAccounts`,
`AllowQos`, `DenyQos` and `MinTRESPerJob`: exit 1 after 7 s. The same probe found `PartitionNodeLimit`, `QOSMin*` and a
`PartitionConfig` that never changes (9 CPUs on a node of 3), which now fail too.

| Option | Outcome |
|---|---|
| `sbatch --test-only` as a general test | Useless on 22.05. It predicts an immediate start for a refused account, and fails for a node that is only drained |
| `ReasonList`, `scontrol show job` | The same prose |
| **Match the prose** | Chosen. It also names the partition, so one of several can be dropped: with two refusing partitions, exit 1 after 11 s |

Left waiting: `JobHeldUser`, and a limit per user of 0, whose reason is that of any full quota. Such a run exits 5 at its deadline.

## The elements' time limit

`--time` was the job's limit, 60 s + 10 x (queue wait + predicted run time), although Slurm counts from the element's start.
Round 1 asked for 3 minutes by default and 16 with `--launch-cost 30s`; it now asks for 1 and 3. Subtracting only the wait
would have left 11 of the 16, because the budgets grow with the launch cost too. A limit that is too short loses one task per
element, so the factor doubles after a `TIMEOUT`. The gain in queue wait was not measured: one node has no backfill to speak of.

## A requeued driver

Slurm restarts the script, and `solve` refused its own directory. The earlier test covered only the environment of its elements.

| Option | Outcome |
|---|---|
| Document `solve \|\| resume` | Hides bad input, and resumes last night's run |
| Resume whenever `SLURM_RESTART_COUNT` is set | Would report another job's run, or one of an older export, as tonight's |
| **Record the job id and a hash of the input before the run is created** | Chosen |

## 400 workers asked for, 3 granted

`measured-bind5-k03`, one node with 3 CPUs and `slurmdbd`, one run each, load average 30 to 65 on 32 cores:

| Build | `--workers` | Result |
|---|---|---|
| 0.2.0 | 400 | Gap 1 at the deadline of 600 s. Four of five rounds ran into their time limit, the first after 180 s |
| This one | 400 | Optimal after 43.5 s. Round 1 is cut short after 9.4 s |
| This one | 3 | Optimal after 36.0 s |

After each timeout the old planner cut the budget to a quarter and kept the width, so 3 elements ran hundreds of tiny tasks.

| Option | Outcome |
|---|---|
| Fewer elements that each take many tasks | Already so. The round's work is the problem, not its launches |
| Plan for the live worker count | Not built: digests would depend on the queue from round 1 |
| Narrow only after the time limit | Not built: round 1 alone takes 180 s |
| **Withdraw the unstarted tasks, and commit a slot limit with that round** | Chosen. The round is cut short, which is where equal digests end anyway |

The threshold of a quarter and the doubling were chosen, not tuned. Above a quarter, a round takes up to four times as long
but stays reproducible. Slurm reveals more capacity only to a larger array, so a limited run alternates between its grant and
twice that; the wider round wastes no work. A migration round that lacks workers is repeated at the new width.
