# VMs moved to hosts that cannot run or receive them

- **Found by** models that tested spreadsheets and inventories.
- **Symptom.** With exit status 0, VMs moved from `amd64` to `arm64`, from Intel to AMD, to another hypervisor or labelled zone, to a host without their `GPU` = `A100`, and between
  hosts with migration disabled. A new VM of zone `dmz` went to zone `lan`, and `Parent` was unchecked beside a mapped cluster.
- **Cause.** Columns of text were checked only for states and zones, and flags only if they differed. The zones of new VMs were compared only if no VM had a host.
- **Fix.** `HostPlatforms` recognizes platforms by their values, and compares the hosts of each cluster, also of one without a plan. Vendors and migration flags count only if a VM can move.
  The first version applied a VM's requirement to all clusters, so that separating the hosts did not settle it.
- **Test.** `HostSheetsTest.columnThatMayRestrictAHostIsRefused`, `requirementOfAVmThatAHostLacksIsRefused`, `parentIsCheckedIfAnotherColumnIsTheCluster`.
- **Cost.** Pods with images for both architectures, and VMs that migrate between vendors, need `--hosts-ignore-column`.
