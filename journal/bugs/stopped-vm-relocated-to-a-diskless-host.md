# Stopped VMs were relocated to hosts without storage

Found by a model that tested the plans with an executor of its own.

- **Symptom.** One host had a disk of 0, and only stopped VMs used that resource. VMs of 400 GiB got targets with 0 and 100 GiB, with exit status 0, and `verify` passed.
- **Cause.** A resource that no VM uses is planned at the largest size, since an instance needs a positive capacity. That test omitted the stopped VMs.
- **Fix.** It counts them, so the cluster is refused as it is for a running VM, with the advice to separate the hosts.
- **Test.** `RelocationTargetTest.hostWithoutStorageIsNotPlannedAsALargerOneIfAStoppedVmNeedsSome`, which failed before.
