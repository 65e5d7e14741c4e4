# `cluster add-master` gave up on a master that it had just started

Found by a model that read the output of a failed CI run.

## How it showed

On a busy machine, `cluster add-master --count=2` ended with exit status 2: no master answers at the new address, and the user should first start it.

## Cause

The command started the JVM and sent its request at once. The leader's probe of 10 s therefore included the JVM's start, while `cluster start` allows two minutes.
The new master's log of that run is lost, so an exit of that process, which gave the same message, is not ruled out.

## Fix

The command waits until each new master responds, for as long as `cluster start` does. If one exits, the error names it and its log at once.

## Tests

`LocalClusterCommandTest.additionWaitsForAMasterThatStartsSlowly` delays the start by 15 s. `refusedRetryOfAnAdditionKeepsTheStoredMastersRunning` expects the new message.
