# A kill hid a move that failed on its target

Found by a model that tested `apply` with kills and outages.

## How it showed

The driver's program moved a VM and then exited with 1. If `apply` was killed meanwhile, or got no inventory before it ended, the next `apply` found the VM on its target, sent further VMs there and exited with 0.

## Cause

A failure was only in memory until an inventory judged it. The exit status of a program that outlived `apply` reached nobody.

## Fix

A move's failure is stored in `apply/failures` as soon as the driver reports it. The command driver runs a move under a shell that writes the same file, and that is listed as running until it has. The OpenStack driver reports a server in `ERROR` from its inventory. `Attempt.findEvidence` asks for both whenever it finds a VM on its target.

| Rejected | Why |
|---|---|
| Count every inherited arrival as doubtful | No night could end as `all` after a kill |
| A further event in the journal | It covers the outage, but nothing can write it after a kill |
| The shell between `timeout` and the program | A program with its own process group would no longer get the signals of the timeout |

A second model broke the first version twice. SIGTERM to all processes, as from systemd, ended the shell, so `apply` saw an unknown outcome: it now traps that. And under ssh the shell read `~/.bashrc`, which gave moves another environment than inventories: it now reads no startup file.

A move costs two more processes. A driver in Java whose work outlives a killed process must override `findFailure` or `performMigration`.

## Tests

`ApprovedGoalsTest.aMoveThatFailsOnItsTargetBeforeAnOutageOfTheInventoryIsReported` and `aFailureThatThePlatformShowsOnTheTargetIsReportedAfterAKill`, `CommandDriverTest.aFailureIsRecordedAfterTheCallerHasLeft`, `aFailureAfterSigtermToAllProcessesIsReported` and `aMoveReadsNoStartupFileOfTheShell`, and `OpenStackDriverTest.inventoryShowsAServerThatHasFailedAfterTheMigrationOfAnotherProcess`.
