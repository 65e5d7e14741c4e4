# `--ignore-column` for a VM column dropped the hosts' states

Found by a model that tested the input. Both files had a column `Status`. That of the VMs was refused with the advice to ignore it, and
following the advice moved a VM to a host in maintenance.

**Cause.** The readers of both files consulted one list. `--empty-value` and `--decimal-mark` had the same fault: `--empty-value FALSE`
erased a host's `schedulable`, `--empty-value 0` its capacity, and `--decimal-mark comma` read `63.875` as 63,875.

**Fix.** `IgnoredHostColumns` selects the list for the hosts file once. `--ignore-column` reaches it only if the VM table has no such
optional column, or if the column gives the cluster and every VM repeats its host's value. `--hosts-ignore-column` is for the hosts alone,
and the messages about that file advise it. A flag or number of the hosts file is parsed before `--empty-value` applies, and a capacity is
refused if `--decimal-mark` makes it larger than the file's own notation does.

**Test.** `HostStatesTest`, and the last two tests of `HostCapacitiesTest`.

**Not done.** Refusing an option that matches both files would have needed a third option for the VM table, and would have made the advice
of the first refusal fail.

**Cost.** One option, and the field `hosts_ignored_columns` in `instance.json`.
