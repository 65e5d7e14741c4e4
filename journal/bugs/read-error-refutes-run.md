# A transient read error during the proof check marked the run as refuted

- **Found by** a model that tested the clients.
- **Symptom.** The result had `proof_check: failed`, and the run could never be resumed.
- **Cause.** `ProofChecker` and `AuditedRun` turned an `IOException` into a `VerificationException`.
- **Fix.** Only malformed content is a defect. After a read error, the check is owed.
- **Test.** `BoundCheckTest.readErrorDuringTheCheckIsNoVerdict` fails each read of the check in turn.
- **Cost.** None.
