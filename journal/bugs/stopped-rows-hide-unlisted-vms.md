# Stopped rows hid the unlisted running VMs of a host

- **Found by** a model that tested real exports against the fixed input readers.
- **Symptom.** A host with `Running VMs` 5, one running row and three stopped rows was powered off.
- **Cause.** The count was compared with all rows, before their roles were known.
- **Fix.** The comparison follows the roles. A count of running VMs is compared with running rows, repeated records of a VM count once, and host names match as in the plan. The `running_vms` of OpenStack include stopped instances, and remain a total.
- **Test.** `HostStatesTest.stoppedRowsDoNotExplainACountOfRunningVms`, `stoppedRowsExplainACountOfAllVms` and `rowsOfASimilarHostNameDoNotExplainACount`.
- **Cost.** None. A header that does not say which VMs it counts is still compared with all rows.
