# The status of an account stopped a running VM

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** A VM with `Status` = `Suspended` and `VPS status` = `running` counted as stopped, and its host got 304 of 256 memory.
- **Cause.** Only the known state headers could contradict.
- **Fix.** `running` and `poweredOn` under any header contradict a status that calls no row running. A column with the power states of VMs contradicts every other. Columns about a host or a component do not.
- **Test.** `AccountStatusTest`.
- **Cost.** `Expected` = `running` beside `Status` = `Suspended` needs an option.
