# A result without the cluster

## Problem

With the cluster down, `solve` exited with status 1 after 20 s and left no placement. `resume` of a detached run said that no
round was committed when the cluster held three, and took 21 s after the deadline to say so.

## Options

| Option | Why not, or why |
|---|---|
| Solve locally instead | A cron host is not a worker, and two owners of one run id would diverge |
| Write a placement beside an empty store | `verify` and `status` need a committed round |
| Commit a local round 0, and discard the store when the cluster returns | Deletes from an output directory, and needs a rule for telling the two apart |
| Always send round 0 with the submission | Puts cold solver code on the path of every run |
| **Make round 0 the same everywhere** | Chosen. Only its timings differed, so its manifest now has none. The mirror then takes the cluster's round 0 as a repeated commit |

The client computes round 0 when the cluster fails the run without one, after an outage of 20 s, or when half of the time or a minute
is left. It never does so for a run of another code version, whose round 0 could differ.

A new run is planned for the cluster's workers and launch delay. If the cluster is down, the plan is provisional, and is replaced
when a leader answers. Otherwise an outage of a minute would have planned a whole night for the client's cores.

A mistyped address cannot be told from an outage. It now gives a warning after 4 s, not an error after 20 s. `--detach` still fails.

## Short deadlines and many clusters

With an unreachable cluster, `--deadline 2s` took 22 s, and so did 12 clusters at 20 s. There were three causes.

- The monitor gave 20 s more to any search whose cutoff had passed when it started. That rule was meant for a `resume` after the
  deadline, and now applies only there.
- Each cluster waited 4 s for a leader, one after another, which used up the deadline and triggered the first cause. All clusters are now
  set up at once.
- The command's own thread retried the connection, and one attempt against a listener that never answers took a second. The retries
  moved to the search thread, which the monitor can abandon. Round 0 freezes the provisional plan under the same lock.

## Deleted runs

`resume` submitted any run with at most one round, because a local round 0 does not show whether the submission arrived. So it recreated
a deleted run. An empty file `submitted` now records the arrival. A flag in `run.pb` would rewrite the whole input once more for each
run, and tombstones on the masters would never expire. One window remains: a command that is killed between the cluster's answer and
that file, whose run is then deleted.

## Measured

`--deadline 2s` against a refused connection and against a listener that never answers, three runs each on 8 idle cores, in seconds
until `result.json`:

| Input | `solve` | `resume` |
|---|---|---|
| 1,000 VMs with current hosts | 1.84 to 1.96 | 1.92 to 1.98 |
| 12 clusters of 200 VMs | 1.35 to 1.39 | 1.58 to 1.74 |

On 32 cores at a load average of 50, the first row was 2.1 to 2.3 s, also against a master without a quorum, and single runs were later
still. After these measurements, a cluster that has never responded is given up at the end of the search and not at the cutoff, a quarter of
the reserve earlier.
