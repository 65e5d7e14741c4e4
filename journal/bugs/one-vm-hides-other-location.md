# One VM switched off the check of locations

- **Found by** the model that fixed the locations in `next-hosts.csv`.
- **Symptom.** A new VM of `Tokyo` was placed in `Osaka` with exit status 0 if another VM had `Osaka`, or a host in maintenance had `Tokyo`.
- **Cause.** The check asked whether any VM matched any host, and skipped clusters with a running VM. That suffices for `Site`, whose rows another check compares, but not for `Location`.
- **Fix.** `HostLocations` compares each new VM with the usable hosts and the running VMs. Those VMs show whether the column names sites: at least half agree with the hosts, or all with each other. Exempting a relative path such as `Production/Web` was rejected, because `Japan/Tokyo` has that form too.
- **Test.** `LocationTest.newVmOfAnotherLocationIsRefusedBesideOtherVms`, `newVmIsAcceptedUnlessItsLocationIsAnotherSite`.
- **Cost.** `--ignore-column Location` is needed if all running VMs are in one folder and a new one is in another.
