# The host of a running VM could be powered off

- **Found by** a model that tested the input readers.
- **Symptom.** A `poweredOn` VM without a host counted as new, and an excluded row that named its host by address did not count there. `Host State` = Standby passed if all rows had it, while `Is template` = `-` was refused.
- **Cause.** States were not compared with hosts, and addresses were checked only without `current_host`.
- **Fix.** The first three are refused, and a dash is an empty flag.
- **Test.** `HostSheetsTest.doubtfulHostOfARunningVmIsRefused`, `dashIsNoTemplate`.
- **Cost.** Planned VMs that are entered as running need `--empty-value=`.
