# A run that was created during the outage of an upgrade could not be resumed

- **Found by** a model that tested the upgrade.
- **Symptom.** `solve` of 0.3.0 found no cluster. After the upgrade, `resume` failed with a message about code versions.
- **Cause.** The leader took the code version of the definition for that of the client. It also could not have reproduced the directory's round 0.
- **Fix.** The submission of such a run names the client's version, and the directory [takes the leader's round 0](round-zero-of-another-build.md).
  If a later build commits round 0, as for a run that was queued during an upgrade, the ledger has that build's version. `verify` rejected this as other options, and now ignores the version.
- **Test.** `CollectedResultTest.aResumeSubmitsARunThatAnEarlierReleaseCreatedDuringAnOutage`.
- **Cost.** A new optional field of the protocol.
