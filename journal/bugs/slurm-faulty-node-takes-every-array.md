# Slurm: one faulty node took every array

Found by a model that ran nights on a private Slurm cluster.

## How it showed

Elements crashed, or every task threw, on a node that had room for the whole array. A healthy node idled, and the night ended without a search.

## Cause

A node was blamed only for errors that an attempt wrote, only beside a success on another node in the same job, and was remembered only after a complete job. A faulty node is always free, so no other node ever got an attempt.

## Fix

`NodeFaults` counts errors and crashes since a node's last success, across jobs, and arrays avoid a node with four. Before a job abandons tasks that have failed only where nothing succeeded, it asks `sbatch --test-only` for another node, and tries there.

A task that fails everywhere now costs up to three more arrays, and makes healthy nodes suspects. So a suspect is used again if no other node has been free for half of the job's time limit.

The first version left the blamed nodes out of that rule. A second model showed that an outage of 25 s then excluded the only free node for a whole round (`suspectIsUsedAgainIfNoOtherNodeBecomesFree`).

## Tests

`SlurmBackendTest.nodeOnWhichEveryTaskFailsIsAvoidedInThisJobAndTheNext`.
