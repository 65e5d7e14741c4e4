# One damaged pack made `resume` write round 0 and cancel the cluster's run

- **Found by** a model that tested the clients.
- **Symptom.** With one flipped bit in `DIR/store/packs`, `resume` replaced the result with round 0, truncated `rounds.jsonl` and cancelled a healthy run on the cluster.
- **Cause.** The ledger audit and the proof check turned every `IOException` into a rejection.
- **Fix.** Only malformed or inconsistent content is a rejection. A read error propagates with the name of the pack. A directory whose reported rounds are not all
  accepted is refused before any file changes. After a rejection, a client detaches from its cluster. A failure without a new round keeps the files of the earlier result.
- **Tests.** `ResultRetentionTest.eachDamagedPackIsNamedAndNoFileChanges` and `aFailureWithoutANewRoundKeepsTheResult`.
- **Cost.** None.
