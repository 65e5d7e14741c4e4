# A lost master that returned during its replacement gave two leaders

- **Found by** a model that tested the operator's tools.
- **Symptom.** Of three masters, one had been restarted with the address of the replacement and one had not. The lost master returned, and in a partition both pairs confirmed runs. One run was then missing.
- **Cause.** `--cluster` changes a member's address on one master at a time, so two processes had one member id. Masters compared only ids.
- **Fix.** Probe replies and Raft requests name the process of each member, and masters that differ on a moved member do not cooperate ([member-addresses.md](../member-addresses.md)).
- **Test.** `MovedMemberTest.lostMasterThatReturnsDuringItsReplacementFormsNoSecondQuorum`, `replacedMasterThatHasKeptRunningGetsNoVote`.
- **Cost.** The remedy gives a leader only after the last master has the new list. About 25 bytes for each member in each Raft request.
