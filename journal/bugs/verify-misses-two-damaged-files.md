# `verify` accepted a deleted `next-hosts.csv` and a wrong directory in `clusters.json`

- **Found by** a model that damaged each file of a result.
- **Symptom.** `verify` exited with 0.
- **Cause.** Any result could lack `next-hosts.csv`, because releases before 0.3.0 wrote none. A cluster's directory is derived from its name, so that field was never read.
- **Fix.** A result with the field `proof_check`, which came with the same release, must have the file. The audit of a site compares each directory.
- **Tests.** `UnplannedRowRunTest.verifyRejectsAResultWithoutItsNextHosts`, `FleetTest.everyRowAndHostOfAnExportIsAccountedForAndBothCheckersRejectAnOmission`.
