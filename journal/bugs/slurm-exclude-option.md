# Slurm: a user's `--exclude` replaced the faulty nodes

Found by a model that ran nights on a private Slurm cluster.

## How it showed

With `--sbatch-option=-xnode3`, every array started on a faulty node. The long form was refused as an option of `solve`.

## Cause

sbatch keeps only the last `--exclude`.

## Fix

The two lists are united, also if the user's is a file. `--sbatch-option` takes any value.

## Tests

`SlurmBackendTest.nodeOnWhichEveryTaskFailsIsAvoidedInThisJobAndTheNext`, `nodeThatTheSiteExcludesIsNoAlternative` and `SlurmRunTest.aFirstArrayWaitsWhileMaxSubmitJobsIsReached`.
