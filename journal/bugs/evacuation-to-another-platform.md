# A host in maintenance was evacuated to another site or platform

- **Found by** the model that fixed the locations in `next-hosts.csv`.
- **Symptom.** The VMs of an `arm64` host, or of one in `Tokyo`, moved to `amd64` hosts or to `Osaka`, with exit status 0.
- **Cause.** Only the hosts that accept VMs were compared, and not the sources of the moves.
- **Fix.** `HostPlatforms` also compares a host in maintenance that has a VM to move or to relocate.
- **Test.** `LocationTest.hostInMaintenanceIsComparedOnlyIfItHasVms`.
- **Cost.** An intended evacuation to another site or CPU vendor needs `--hosts-ignore-column`.
