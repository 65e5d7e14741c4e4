# An added host took the name of a loaded one

- **Found by** a model that tested the plans.
- **Symptom.** A host `new-1` ran only excluded rows. The plan added a host `new-1` and moved a VM there: 46 of 32 cpu.
- **Cause.** `HostLabels` avoided only the names of planned hosts and skipped clusters.
- **Fix.** Every host that either file names is reserved, whatever its case or domain. `instance.json` stores those that could collide as `source.reserved_host_names`, so older runs keep their names.
- **Test.** `HostColumnsTest.addedHostGetsNoNameThatARemovedRowUses` and `addedHostGetsNoNameOfAnotherCluster`.
- **Cost.** None.
