# The advice after a failed command on several clusters was wrong

- **Found by** a model that tested commands on several clusters.
- **Symptom.** Beside a deleted run, the error advised updating each cluster alone, which gave 15 moves under `--max-moves 9`. `status` advised a `fetch` that always failed.
- **Cause.** Only a command on the whole directory applies limits on the totals, and `status` ranked `fetch` first.
- **Fix.** The error refers to `status`, which first advises `resume --backend local` for the deleted run, and then the `fetch` of the whole directory.
- **Test.** `FleetFailureTest.theNextCommandsBesideADeletedRunLeadToTotalsWithinTheLimit`.
- **Cost.** `status` reads all states twice if one cluster has a final result and another needs a `fetch`.
