# A host's counts of VMs and of containers were not added

**Found by** a model that tested the input tables.

**Symptom.** With `VMs` and `Containers` in the hosts file and a VM table without the containers, a host that ran containers was powered off.

**Cause.** Of several counts the highest held, which is right for a part such as `Windows VMs` but not for disjoint ones. Beside `VM Count`,
the containers were not read at all.

**Fix.** `HostVmCounts` reads the two kinds separately and adds them. `Guests` or `Instances` may include both, and is not added.
`LXC` and `CTs` count containers too.

**Cost.** A file whose `VMs` already include its `Containers` needs `--hosts-ignore-column Containers`.

**Tests.** `UnlistedVmsTest.hostWithUnlistedVmsIsRefused` and `countsWithOneReadingCloseNoHost`.
