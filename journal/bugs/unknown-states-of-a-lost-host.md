# VMs moved onto a host whose VMs were all in an unknown state

- **Found by** a model that tested the readers with inventories of several platforms.
- **Symptom.** Proxmox shows each VM of a failed node as `unknown`. A plan filled that node, with exit status 0. So did the advice for SCVMM's `HostNotResponding`.
- **Cause.** `unknown` only meant that a VM uses capacity, and one spelling of the other state was known.
- **Fix.** A host with such a VM and no running one is disconnected, if the column shows other VMs as running. States that name a lost host are compared without spaces.
- **Test.** `FailureStateTest`.
- **Cost.** A healthy host whose only active VMs are in an unknown state is left unchanged.
