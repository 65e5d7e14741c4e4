# An upgraded or restored single master did not start with its future list

- **Found by** a model that tested the operator's tools.
- **Symptom.** It said that no cluster had named it as a member, and advised a command that needs a leader.
- **Cause.** Its directory had no list of members, and `--cluster` had another size than the directory's count.
- **Fix.** A directory whose count is one has the list of that master alone. It waits for the others in `--cluster`, like any single master.
- **Test.** `MovedMemberTest.singleMasterWithoutAListStartsWithItsFutureList`.
