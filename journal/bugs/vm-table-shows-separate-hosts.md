# Standalone hosts and replica servers were joined

- **Found by** a model that tested exports.
- **Symptom.** A Hyper-V replica was relocated onto the host of its primary, and hosts with `IsStandalone` = `True` in the VM table were consolidated, with exit status 0.
- **Cause.** Only the hosts file or a cluster column could show that hosts are separate.
- **Fix.** `SeparateHosts` refuses a cluster in which all rows of a host call it standalone, or which has a VM and its replica on two hosts. Keeping only that pair apart was rejected, because other VMs would still move to the replica server.
- **Test.** `VmMobilityTest.doubtfulMoveIsRefusedUntilItsColumnIsIgnored`.
- **Cost.** Such a file needs a `cluster` column or `--ignore-column`.
