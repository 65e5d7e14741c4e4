# A `resume` could reopen a run that had just closed

- **Found by** a model that tested the cluster, by reading.
- **Symptom.** A run that closed during a `resume` with new limits was reopened even if it was optimal. The reopening was not counted, so a delayed `cancel` or `delete` still matched it.
- **Cause.** `RunSupervisor` read the run and then stopped its driver, which closes a run without the run's lock.
- **Fix.** It reads an open run again once the driver has stopped, and decides by that state. A cancellation does the same, and no longer logs and counts a second stop.
- **Test.** `ConcurrentCloseTest`.
- **Cost.** One more read for each change of an open run.
