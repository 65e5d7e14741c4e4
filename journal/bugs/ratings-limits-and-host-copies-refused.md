# Ordinary columns were refused

- **Found by** models that tested the readers with full exports.
- **Symptom.** These needed an option: `Criticality` or `Open incidents` in both files, a `Max VMs` that no host can reach, OpenStack's `disk_available_least`, the `affinity` of Xen's control domains, and Hyper-V's `CimSession` on up to three hosts.
- **Cause.** Each had the form of a capacity, a pin or a cluster.
- **Fix.** A rating is known by its header. A rule by its values [was undone](shared-digit-taken-for-a-rating.md). A limit on VMs is refused only if a host can exceed it, and `next-hosts.csv` repeats it. An agent may name its own host, and a copy of the current host divides nothing.
- **Test.** `OrdinaryColumnsTest`.
- **Cost.** `next-hosts.csv` gains the column of such a limit. OpenStack's `local_gb` beside an unplanned `Disk` stays refused: the export is the same for local disks, which a plan could overfill, and for shared storage.
