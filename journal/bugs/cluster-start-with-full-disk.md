# `cluster start` killed a cluster whose disk was nearly full

**Found by** a model that tested the operator's tools of 0.3.0.

**How it showed.** With less than 128 MiB free, `cluster start` waited for two minutes, killed all nodes and did not name the disk. `delete`,
for which that space is reserved, then had no cluster to reach.

**Cause.** The command waited for the health `healthy`, and treated every other lasting state as a failed start. One exited node of a
working cluster had the same effect.

**Fix.** The command waits until the nodes have joined, and at most 10 s more for `healthy`. A first version made an exception only for a full disk, and
a second model showed the same failure with one damaged pack. Once there is a leader, the nodes keep running and each master's problem is printed.
The exit status is 1 if a node has exited or has not joined. The nodes are killed only if there is no leader at the timeout, or if
half of the masters have exited.

The search for free ports in the same command ran past 65535 and ended with an internal error. That is now bad input.

**Tests.** `LocalClusterCommandTest.aClusterWithAFullDiskStartsSoThatRunsCanBeDeleted` starts the cluster on a tmpfs of 100 MiB in a mount
namespace of its own. `tooFewPortsAboveTheFirstAreBadInput` covers the ports.

**Cost.** None.
