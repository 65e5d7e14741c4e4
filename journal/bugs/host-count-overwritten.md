# A partial count replaced a host's number of VMs

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** With `VMs` = 12 before `Windows VMs` = 1, or with `Pod count`, a host with unlisted VMs was powered off. `Total VMs` after `Powered On VMs` refused a complete export.
- **Cause.** The last column held, and few nouns were known.
- **Fix.** A count of the running VMs takes precedence, and otherwise the highest holds. OpenStack is also recognized by `running_vms` beside `vcpus`.
- **Test.** `HostSheetsTest.partialCountDoesNotReplaceTheTotal`, `countOfOtherGuestsClosesAHostWithoutRows`, `completeExportIsAccepted`.
- **Cost.** None known.
