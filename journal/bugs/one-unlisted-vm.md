# A host with one unlisted VM was powered off or filled

- **Found by** a model that tested the input readers.
- **Symptom.** A host that reported one VM more than it had rows was planned as if that VM did not exist. Under a header such as `VM Count`, stopped rows also hid missing running VMs.
- **Cause.** The comparison allowed a difference of one, because a public RVTools export has it. That export is not complete: by `# vCPUs` and `vRAM`, each of its
  four hosts lacks one VM of 8 vCPUs and 32 GiB, probably a storage controller. On one host a template hid it. The other two public exports agree exactly.
- **Fix.** `UnlistedVms` compares exactly, and allows one more only if every active host of a cluster, at least three, has exactly one more. A state that one host's
  count is too low to include counts on no host. RVTools' `# VMs` are the running ones, as in all three exports. `ReportedLoads` refuses a host size that leaves
  no room for the memory that `vRAM` shows. OpenStack's `running_vms` is Nova's number of instances, and stays a total unless the file shows otherwise.
- **Test.** `UnlistedVmsTest`.
- **Cost.** Two files that were exported before and after a VM started or moved are refused.
- **Not fixed.** The VM that every host lacks stops with its host, and only RVTools gives its memory. Checking `# vCPUs` too refused the public export without `--overcommit`,
  and was withdrawn. One ordinary VM missing on every host gives the same files as a complete Nutanix export: `UnlistedVmTest` is expected to fail.
