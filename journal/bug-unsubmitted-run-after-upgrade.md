# A run that was created during the outage of an upgrade could not be resumed

- **Found by** a model that tested the upgrade.
- **Symptom.** `solve` of 0.3.0 found no cluster. After the upgrade, `resume` failed with a message about code versions.
- **Cause.** The leader took the code version of the definition for that of the client. It also could not have reproduced the directory's round 0.
- **Fix.** The submission of such a run names the client's version, and carries round 0. The leader commits that, and continues as with any run of an earlier build.
  If a later build commits round 0, as for a run that was queued during an upgrade, the ledger has that build's version. `verify` rejected this as other options, and now ignores the version.
- **Test.** `CollectedResultTest.aResumeSubmitsARunThatAnEarlierReleaseCreatedDuringAnOutage`.
- **Cost.** A new optional field of the protocol. The run and its round 0 are two writes. If the leader fails between them, the next one may commit its own round 0, and the run must be fetched into a new directory.
