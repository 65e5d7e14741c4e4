# Slurm: under `MaxSubmitJobs`, the clusters of one input made each other fail

Found by a model that ran nights on a private Slurm cluster.

## How it showed

The README's example exited with 1 within seconds under a limit of 4.

## Cause

A rejection of a run's first array counted as a wrong option, also if other jobs only filled the limit.

## Fix

A rejection that names a limit on submitted jobs is temporary, like an unreachable controller. Other limits of an account still fail at once.

A second model showed that a limit of 0 then used up the deadline. Three rejections by a user's limit beside an empty queue now fail the command (`aSubmitLimitThatNoJobFillsFailsTheCommand`).

## Tests

`SlurmRunTest.aFirstArrayWaitsWhileMaxSubmitJobsIsReached`.
