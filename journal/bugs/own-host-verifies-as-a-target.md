# `verify` accepted a stopped VM's own host as its target

Found by a model that tested forged files.

- **Symptom.** An edited row kept a VM beside its anti-affinity partner, and `verify` exited with 0.
- **Cause.** The check of the groups skipped the VM's own host, for rows that stay.
- **Fix.** A target must be another host.
- **Test.** `UnplannedRowRunTest.verifyRejectsTheOwnHostAsATarget`, which failed before.
