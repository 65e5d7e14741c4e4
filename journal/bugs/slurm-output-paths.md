# Two kinds of output directory made every Slurm element fail

- **Found by** a model that tested the batch framework.
- **Symptom.** Exit 1 with a backslash in the path, or with a non-ASCII character and `--export=NONE`.
- **Cause.** A backslash turns off Slurm's file name patterns in `--output`. An element relied on inheriting the launcher's locale.
- **Fix.** The batch script opens the log itself, and sets a UTF-8 locale if the driver has one.
- **Failed attempt.** `--chdir` with a relative `--output`. Every launch still failed in a directory with a backslash and a percent sign.
- **Test.** `SlurmRunTest.elementsWithoutTheLocaleOfTheSubmitHostOpenANonAsciiDirectory`, and the directory of every `SlurmBackendTest`.
- **Cost.** An element's log lacks the messages of `slurmstepd`. The state in `squeue` gives the same causes.
