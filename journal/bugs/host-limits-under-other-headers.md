# Limits, reservations and counts passed under other headers

- **Found by** a model that tested inventories.
- **Symptom.** With exit status 0, plans exceeded `Usable RAM`, `MemoryReserveMB`, `cpuovercommitratio` and `Max vCPUs`, and powered off a host that reported VMs under `qemu` or `summary.active`.
- **Cause.** Headers were matched without their word boundaries, so `RAM` counted only at the start. The other headers were unknown.
- **Fix.** The word `RAM` is read as `memory` wherever a header is classified. Any ratio of overcommit is a setting if its header says so or its values are multiples of 1/4.
  A limit on vCPUs is compared with the planned number. The headers of Proxmox, oVirt and SCVMM are known.
- **Test.** `HostSettingsTest.columnThatMayLowerACapacityIsRefused`, `UnlistedVmsTest.hostWithUnlistedVmsIsRefused`.
- **Cost.** The port numbers of a console switch under `KVM` are taken for counts, and need `--hosts-ignore-column`.
