# The command's own threads counted as a slowdown by other processes

- **Found by** a model that tried to break the staged result.
- **Symptom.** On one idle core, the first round was shortened for a slowdown of 5.
- **Cause.** `CpuContention` subtracted a constant for the command's own threads, whose share grows as the cores get fewer.
- **Fix.** It subtracts the share of the cores that the command and its workers have used. The clusters of a site, which had relied on the fault, plan their first rounds for their share of the workers.
- **Test.** `CpuContentionTest` and `LocalWorkersTest`.
