# A tag with a key or in quotes hid a maintenance

- **Found by** a model that tested input files.
- **Symptom.** VMs moved to a host with `Status/Maintenance`, `Prod Maintenance`, `['maintenance']` or a date under `Decommissioned`.
- **Cause.** Only a bare state counted as a tag, and that header needed a suffix.
- **Fix.** Quotes, the keys `state` and `status`, and an environment are removed first. `Dell Maintenance` remains a contract.
- **Test.** `AmbiguousColumnsTest.columnOfHostsIsCheckedByItsValues`.
- **Cost.** A future date under `Decommissioned` needs `--hosts-ignore-column`.
