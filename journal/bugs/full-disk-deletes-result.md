# A disk that filled during `resume` left no `result.json`

- **Found by** a model that tested the clients.
- **Symptom.** The new rounds used the last blocks. The command exited with 1, and the earlier `result.json` was gone.
- **Cause.** `ResultFiles` deleted `result.json` before it had written any replacement. `FleetDirectory` did the same with the totals. A failed append also
  left a partial line in `rounds.jsonl`, which the next attempt repeated.
- **Fix.** `StagedFiles` writes and syncs every changed file under a temporary name. Only then does it delete `result.json` and rename them, and an interrupt
  cannot abort that. A file whose content is unchanged is not written. `RoundLog` appends at the end of its last complete line.
- **Test.** `ResultRetentionTest.aResultThatCannotBeWrittenChangesNoFile`, and `RoundLogTest` for the partial line.
- **Cost.** The old and the new result files need space at the same time.
