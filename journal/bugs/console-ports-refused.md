# Console ports under `KVM` were refused

- **Found by** a model that tested hosts files.
- **Symptom.** Hosts with the ports 1 to 4 were refused for reporting more VMs than the VM table has.
- **Cause.** `KVM` is also a header of a count.
- **Fix.** `ConsolePorts` ignores four or more consecutive numbers if one is below its host's running VMs, which no count is, and no column counts containers. Other ports stay refused: an incomplete export has the same files.
- **Test.** `ColumnEvidenceTest.numbersUnderKvmArePortsOnlyIfTheyCannotBeCounts`, `KnownInputIssueTest.consolePortsUnderKvmAreAccepted`.
- **Cost.** Counts that are both consecutive and outdated are not checked.
