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
