# Filters and shorthand lost facts of a VM

- **Found by** models that tested the readers with spreadsheets and inventories.
- **Symptom.** With exit status 0: a filter on the disk label dropped the sizes of the other disks; a filter on the owner made a VM with the status `Down` stopped; excluded captions such as `Cluster prod` joined the clusters; `same as above` was a group; and `AvailabilitySetNames`, `HA pair` and Xen's blocked migration were ignored.
- **Cause.** A filter was taken to confirm more than it says, and the other forms were unknown.
- **Fix.** Each is refused with its remedy. A failed lookup of a host now says that an empty cell makes the VM new. Treating every `Parent` column as a boundary failed: it also holds the host, or the kind of a pod's owner.
- **Test.** `RepeatedRowsTest`, `FailureStateTest`, `SheetMistakesTest`.
- **Cost.** Such files need an option or an edit. A further disk of the same size as the first cannot be told from a repeated total.
