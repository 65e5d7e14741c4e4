# A handover that failed at once blocked every write

- **Found by** a model that read the later changes of Ratis (RATIS-2834).
- **Symptom.** After the call to the successor had failed immediately, the leader kept its term and refused each write as "stepping down".
- **Cause.** Ratis 3.3.0 answers such a transfer, but keeps it as pending and sets no timeout.
- **Fix.** A pending transfer that has been answered is removed. `RatisInternals` now also resolves all private members when a log loads, and none in an election.
- **Test.** `FailedHandoverTest`.
