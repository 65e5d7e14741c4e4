# A step of the client's wall clock during the setup moved the deadline

- **Found by** a model that set the clock ahead by an hour while `solve` created its directory.
- **Symptom.** A run with 10 minutes ended within seconds, with status 5.
- **Cause.** The deadline was converted to wall time at the start, and back to the monotonic clock after the setup.
- **Fix.** `RunSetup` records the command's start on both clocks, and removes the step between them. `run.pb` keeps the wall time of the start, so a later local `resume` needs a new `--deadline`.
- **Test.** `StagedResultTest.aStepOfTheWallClockDuringTheSetupKeepsTheDeadline`.
