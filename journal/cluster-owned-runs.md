# Who owns a run

## Problem

Any machine may be lost at night, the client's included. In the morning a planner must get a complete output directory, with
VM names, from any other machine. Names must still reach no task, log or metric.

## Where the driver runs

| Option | Assessment |
|---|---|
| In the client, with the cluster as a batch backend | Loses the night with the client |
| As a task on a worker | Needs a second failure detector, and sends every result and commit across the network twice |
| On the Raft leader (chosen) | The election is the failure detector, and the store and the scheduler are local calls. Merges of concurrent runs share the leader's cores |

Only the chosen design was built. The leader lists the open runs twice a second and starts a driver for each that has none.
That one loop covers a new leader, a driver that died, and a submission whose commit succeeded although its call failed. The
client picks the run id before it sends anything, so a resent submission finds the existing run.

## Where the names are

Keeping names only on the client would make a fetched placement a list of indexes. The masters therefore store
`instance.json` as an opaque attachment. The `service` module does not depend on the module that can parse it.

## Finding the leader

Trying masters in turn, with or without a leader hint, costs every command a full timeout while the first address is a dead
machine. The client probes all masters at once and takes the first that says it leads. A watch returns within 0.5 s even with
nothing new, so a 3 s timeout detects a paused leader without waiting for TCP.

At first a client knew only the addresses that it was given, and one follower's address made a healthy cluster look
leaderless. Each status response now lists all masters.

## Signals

Ctrl-C should free 400 shared workers, and a reboot of the client's machine should not. A shutdown hook cannot tell the two
apart, so the commands use `sun.misc.Signal`: SIGINT cancels, and SIGTERM and SIGHUP detach.

## Failures

- `cluster stop` found no nodes in its first test. It finds them by a marker on their command lines, and
  `ProcessHandle.Info.arguments()` gave nothing for the long class path of a test. It now reads `/proc`.
- A driver that hit one storage error just before the deadline closed its run as failed. It now gets one attempt after the
  deadline, which ends the run normally if the store has recovered. Found by reading.
- The first "hard" instance of the process tests, 1,000 x 5 with uniform demands, was proven in one round once the solver
  improved, and the tests waited for rounds that never came. They now use 24 dimensions.
