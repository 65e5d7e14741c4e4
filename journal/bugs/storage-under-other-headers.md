# Storage in both files was neither planned nor refused

- **Found by** a model that tested input files.
- **Symptom.** A host of 2,000 GB received 7,200 GB with exit status 0.
- **Cause.** `root_gb`, `Provisioned GB` and `CapacityGB` were not known as storage.
- **Fix.** They are refused like other unplanned storage.
- **Test.** `AmbiguousColumnsTest.storageOfBothFilesIsNotIgnored`.
- **Cost.** VMs on shared storage beside local disks need `--hosts-ignore-column`.
