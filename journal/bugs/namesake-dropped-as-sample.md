# An excluded VM was dropped as a sample of its namesake

- **Found by** a review of the proofs, and reproduced by a model that tested the input readers.
- **Symptom.** After `--exclude "Billing date=..."`, a second VM called `app` lost its demand, and its host got 142 of 100.
- **Cause.** The filter's header alone decided that namesakes were records of one VM.
- **Fix.** `RepeatedRows` also requires the data to agree: most selected VMs have such a row or, for a disk or NIC, the row repeats the VM's size. Any other namesake is a VM, and its name is refused as a duplicate.
- **Test.** `RepeatedRowsTest`.
- **Cost.** An export in which few VMs have a second sample is refused until those rows are deleted.
