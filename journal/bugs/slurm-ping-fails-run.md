# A controller that stopped during `scontrol` failed a new run

- **Found by** a model that tested Slurm runs under faults.
- **Symptom.** `solve` exited with 1 at once, although the controller was only restarting.
- **Cause.** `scontrol show config` pings the controller after it has printed the configuration. It then exits with 1, and with none of the known messages of an outage.
- **Fix.** An output that has the limit on arrays counts, whatever the exit status is.
- **Test.** `SlurmRunTest.aControllerThatStopsAfterItsConfigurationFailsNoRun`.
- **Cost.** None.
