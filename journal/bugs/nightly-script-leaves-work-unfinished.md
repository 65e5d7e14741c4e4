# `run-night` left work unfinished

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** It never enabled the hosts that an outage had left disabled, did not pass SIGTERM to the `apply` of an earlier night, and could not repeat a `solve` that was killed during its setup.
- **Cause.** It took `result.json` for the end of a night and a directory for a run, and only its last command replaced the shell.
- **Fix.** It continues the last night if that reports a disabled host or an open action, passes stop signals to each command, and solves again unless the run exists. Each new `apply` tries a failed enable again.
- **Tests.** `NightExampleTest`.
