# A stopped VM overfilled a resource with an unknown name

- **Found by** a model that tested the input readers.
- **Symptom.** With `--host vsan=10`, a plan put running and stopped VMs of 18 on one host, with status 0.
- **Cause.** A stopped VM kept a resource only if its name or its unit showed storage.
- **Fix.** The default is reversed: it keeps every resource that is not known to end with the VM. If a plan lacks storage, the warning names the resources that count, and the prefix `running_`, which exempts one.
- **Rejected.** A refusal while reading: whether the charge matters is known only with the plan. Exempting a resource that a host already exceeds: thin provisioning does that too.
- **Test.** `UnplannedRowRunTest.stoppedVmOverfillsNoHost` and `StorageResourceTest`.
- **Cost.** An unknown resource that is no storage can cause further moves, or status 9 or 10, until it is renamed.
