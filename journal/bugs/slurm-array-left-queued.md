# `resume --backend local` left a killed driver's array in the queue

- **Found by** a model that tested the batch framework.
- **Symptom.** The old elements were still pending after the run had ended.
- **Cause.** Only the next job on Slurm removed the old ones.
- **Fix.** Opening a run removes them, on any backend, within a tenth of the remaining time. After a failed `scancel`, the job's empty directory remains, so the next `resume` tries again.
- **Test.** `SlurmRunTest.aResumeWithoutSlurmCancelsTheArrayOfAKilledDriver`.
- **Cost.** If a job was abandoned and the controller is down, `resume` starts up to 10 s later.
