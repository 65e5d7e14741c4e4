# Several restrictions passed as attributes

- **Found by** a model that tested workbooks.
- **Symptom.** Exit status 0 with the host roles `Witness`, `Dedicated failover` and `master` beside `worker`; with the notes `no new VMs on esx2` and `No further VMs`, or a Japanese or German one; with Intel and AMD under the VMs' `Host CPU Model`; with a different `Datacenter name` for each new VM; and with `cores` beside `socket`, `Number of Cores per vCPU`, or planned cores per socket beside `NumCpu`.
- **Cause.** The words were unknown, or fell under an exemption for models, Xen pools, datastores or web sites.
- **Fix.** The words are known now, and each exemption depends on the values or a narrower header. A note counts if it names the host of its own row.
- **Test.** `AmbiguousColumnsTest`, in which each case has a clean twin, and `CellCommentsTest` for the notes on VMs.
- **Cost.** A witness that does run VMs needs `--hosts-ignore-column`.
- **Still open.** A host of the role `storage` may run VMs, `Server maintenance` may be a contract, and `Site name` may list web sites (`KnownInputIssueTest.restrictionThatLooksLikeAnAttributeIsRefused`). A host's `vCPUs` beside `Cores` may be a sum, and a VM's `Max memory` only a limit (`secondColumnOfAPlannedResourceIsRefused`).
