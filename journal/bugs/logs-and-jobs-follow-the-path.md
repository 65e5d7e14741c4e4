# Worker logs and Slurm jobs were written to a moved directory's former path

- **Found by** a model that fixed the lock of the output directory, by reading.
- **Symptom.** A worker that started after the move appended to the log of the next run at that path. A Slurm job created the former directory again.
- **Cause.** Both used the path without the lock's check.
- **Fix.** The log is opened once, after that check, and the Slurm backend repeats the check before each job.
- **Test.** `LocalClusterTest.workersKeepTheirLogIfItsDirectoryIsMoved`, `SlurmBackendsTest`.
- **Cost.** One `stat` for each job.
