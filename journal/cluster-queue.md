# A queue for the clusters of a site

## The problem

Each cluster's run had [two or three threads](bugs/thread-for-each-cluster.md), so a `TasksMax` of 4,915 ended at about 2,000 clusters. Running all at once had one merit: every cluster searched until the common cutoff, and none waited for another.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Callbacks instead of threads | The run, its monitor and both backends block, so all of them would change. The descriptors of all runs would still be open at once |
| A pool, and each search runs to the cutoff | 128 hard clusters would leave all others at round 0 |
| A pool with fixed slices of time | A hard cluster would stop early, although the easy ones need almost none of their slices |
| **A pool, the smallest first, and a search yields only when the queue needs the time** | |

A batch is 128 clusters, and each batch is due an equal share of the search time. A search yields when it has [a plan](bugs/first-batch-yields-without-a-plan.md) and has had its share, and the queued batches need the rest for theirs.
The large clusters come last and get what the small ones leave. Up to 128 clusters, nothing changes. 600 clusters now have a result under a limit of 1,000 threads, after 23 s on two busy cores.

## A wrong guess

The first version created each run's definition, connection and directory together. The duration of the directories' writes forecasts the output, and it now included the other work: the forecast rose from 4.2 to 7.0 s.
With a master and a deadline of 70 s, 12 of 300 clusters were never searched. Now all definitions exist before the first directory is written, and all 300 are optimal after 48 s, as without the queue.
Locally they take 25.7 s for 24.8, in single runs on busy cores.

## Costs

Both need more than 128 clusters.

- A search that yields loses the round in progress.
- With `--cluster`, the client copies a queued run's rounds only when its turn comes. If the masters become unreachable before that, it delivers round 0 for that run.

## apply

`apply` has the same limit. A waiting cluster loses part of its maintenance window, so it starts regardless of the limit once the remaining window is at most twice its estimated duration.
A short window can therefore still start many processes: the plan's moves count for more than the limit.
