# Writing a result again changed its verdict on the moves

- **Found by** a model that checked records of clients' requests, and one that fixed the result files, both by reading.
- **Symptom.** An interrupted second check lowered `migrations_proof_check` from `passed` to `owed`. A result of 0.2.0 that was delivered again stated `passed` for certificates that no client had checked.
- **Cause.** Only the verdict on hosts was reused, and a missing verdict counted as no owed proof.
- **Fix.** A passed verdict stays for its round, and a missing one is `owed`.
- **Test.** `ResultWithoutTimeTest.anInterruptedCheckKeepsTheVerdictOnTheMovesOfTheSameRound`, `ResultRetentionTest.aResultThatIsDeliveredAgainOwesTheProofOfMovesThatNoClientHasChecked`.
