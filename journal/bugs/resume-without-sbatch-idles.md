# A `resume` without Slurm's programs waited for its deadline

- **Found by** a model that tested Slurm runs with the `PATH` of cron.
- **Symptom.** It searched nothing, printed nothing and exited with 0.
- **Cause.** Once Slurm has accepted a run's options, every failed submission was retried, even if the program was missing.
- **Fix.** A missing program fails the command, as it does in `solve`. Other failures to start a process are still retried.
- **Test.** `SlurmRunTest.aResumeWithoutTheProgramsOfSlurmFails`.
- **Cost.** A run fails if `sbatch` is removed under it, even briefly. `resume` continues it.
