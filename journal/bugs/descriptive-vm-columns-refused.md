# New checks refused harmless VM tables

- **Found by** a model that compared the readers with earlier releases.
- **Symptom.** Refused, unlike in 0.5.0: `sql-ha` and `sql_ha` in different clusters, a web site for each VM under `Site Name`, `Lock` = `Unlocked`, `Location` = `any`, the hosts' `Manufacturer`, and a stopped VM with `Snapshot state` = `poweredOn`.
- **Cause.** Spellings were compared across clusters, and the other checks took these columns for facts about the VM's placement.
- **Fix.** The groups of columns and tags are compared in one place, within each cluster. Both rows get the error, since a stopped VM in the earlier row had passed. A site's name or id that differs in each of four or more new VMs names no site. A negated lock is none, and the state of a snapshot or a sensor is not the VM's. `any` is no site, and a manufacturer is a vendor.
- **Test.** `GroupSpellingTest.spellingsAreComparedWithinACluster`, `HandwrittenTableTest.descriptiveColumnIsAccepted` and `columnOfBothFilesRestrictsNoVm`.
- **Cost.** New VMs for one branch office each are packed together, unless the header is `Site` or the hosts name their site.
