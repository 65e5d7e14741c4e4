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
