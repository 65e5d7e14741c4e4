# A dividing column of both files was not compared

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** VMs of `Environment` = `prod` moved to hosts of `test`. With VMs of both, the advised `--include` was refused again.
- **Cause.** Unknown headers were tested only in the VM table, where the column was constant.
- **Fix.** A column in which the VMs have the values of their hosts divides the hosts, and a filter on it selects among them. Quantities, flags, states, identifiers, racks and owners are exempt.
- **Test.** `SharedDividersTest`.
- **Cost.** A harmless attribute under an unknown header, copied from the hosts to the VMs, needs `--ignore-column`.
