# A member could not move to the address of a removed master

- **Found by** a model that tested the operator's tools.
- **Symptom.** `cluster start` found no leader after it had given a master the port of a removed one. Nor did the remedy with an empty master on a machine that had been removed.
- **Cause.** Any `--cluster` with a former address was taken for an outdated one, which it can also be.
- **Fix.** Such a list takes effect once the member is silent at its old address, and it or an empty master answers at the new one ([member-addresses.md](../member-addresses.md)).
- **Test.** `MovedMemberTest.memberMovesToTheAddressOfARemovedMaster`, `outdatedClusterOptionMovesNoMemberToARemovedMasterThatStillRuns`.
- **Cost.** That start takes 4 s longer.
