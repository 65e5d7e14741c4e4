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
