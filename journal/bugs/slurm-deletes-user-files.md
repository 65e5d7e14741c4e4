# The Slurm backend deleted a user's files and cancelled jobs of their names

- **Found by** a model that tested the clients.
- **Symptom.** `DIR/slurm/roundpack-*` of the user was deleted, and jobs with such names were cancelled.
- **Cause.** `SlurmBackend` took every entry with that prefix for an abandoned job. It also overwrote `element.sh`, and parsed every `epoch-*` as its own fence.
- **Fix.** `OwnerFiles` names and lists all entries, each with the run id. The batch script is in the job's directory.
- **Test.** `SlurmBackendTest.filesAndJobsOfOthersAreKept`.
- **Cost.** `epoch-N` and `element.sh` of an earlier release stay unused.
