# A column `host` was not read, and hosts that ran VMs were powered off

- **Found by** a model that tested the input readers.
- **Symptom.** With `--hosts` and the current hosts under `host` or `VMHost`, the plan had no move, powered off two loaded hosts and exited with 0.
- **Cause.** Only `current_host` was read, so every VM counted as new. No test of the unused columns looked for host names.
- **Fix.** `HostColumns` compares the values of every unused column with the planned hosts, in excluded rows too. Without current hosts, one mention
  refuses the file. With them, a column that mostly holds other hosts does, because it may be a pin. A listed host that reports VMs also requires `current_host`.
- **Rejected.** Reading `host` as `current_host`: the header also names a guest, a target or a pin.
- **Test.** `HostColumnsTest`.
- **Cost.** Such a file needs `--column current_host=HEADER` or `--ignore-column HEADER`.
