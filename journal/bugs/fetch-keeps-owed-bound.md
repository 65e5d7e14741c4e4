# `fetch` kept an unchecked bound although the deadline had room

- **Found by** a model that fixed the same fault of `resume`.
- **Symptom.** After an interrupted proof check, `fetch` of the stopped run returned `owed` again.
- **Cause.** It kept every intact result with the run's last round and stop reason.
- **Fix.** Before the run's cutoff, it checks such a result and writes it again.
- **Test.** `CollectedResultTest.aFetchBeforeTheDeadlineChecksAnOwedBound`.
- **Cost.** That `fetch` waits for the check.
