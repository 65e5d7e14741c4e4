# One untrusted master ended attached commands in every election

- **Found by** a model that tested the operator's tools.
- **Symptom.** While a revoked master of five still ran, the failure of the leader ended `solve` with exit status 1.
- **Cause.** The client gave up if no master led and any one was untrusted. It also gave up at a call to a leader that had just been revoked.
- **Fix.** It gives up only if the remaining masters are no majority. Otherwise it waits, and names each master's answer at its timeout.
- **Test.** `UntrustedMasterTest`.
- **Cost.** A client with wrong credentials waits for its timeout while most masters are down.
