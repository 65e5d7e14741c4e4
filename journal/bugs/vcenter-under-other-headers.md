# VMs moved between vCenters and hypervisors under other headers

- **Found by** a model that tested input files.
- **Symptom.** Exit status 0 with two values under `vCenter Server`, `vCenter FQDN`, `VIServer` or the Japanese for cluster, and with `VMWareESX` beside `HyperV`.
- **Cause.** These spellings were unknown.
- **Fix.** They are refused like `vCenter` and `ESXi` if the hosts of a cluster differ.
- **Test.** `AmbiguousColumnsTest.columnOfHostsIsCheckedByItsValues`.
- **Cost.** Intended moves between vCenters need `--hosts-ignore-column`.
