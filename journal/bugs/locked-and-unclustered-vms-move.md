# Locked and unclustered VMs were moved

- **Found by** a model that tested exports.
- **Symptom.** A VM with Proxmox's `lock` = `backup`, or with `IsClustered` = `False` in a Hyper-V cluster, was moved and its host powered off, with exit status 0.
- **Cause.** Nothing read these columns.
- **Fix.** Both pin the VM, so a backup does not stop the nightly job. An unknown value under `lock` is refused. If no VM is clustered, each may move with its storage, as before.
- **Test.** `VmMobilityTest.onlyAVmThatCannotMoveIsPinned`.
- **Cost.** Their hosts stay on unless `--ignore-column` names the column.
