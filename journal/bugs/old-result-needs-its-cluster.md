# A final result of 0.3.0 could not be corrected without its cluster

- **Found by** a model that tested the upgrade.
- **Symptom.** `resume` of an optimal run with unequal hosts exited with 1 once the run had been deleted from its cluster, and a false answer to `--max-hosts` stayed.
- **Cause.** To have such a result written again, `ResultFiles` hid it. `Run` then found no final result, and resumed the search.
- **Fix.** The result is read as any other, and its outdated claims count as damaged files do: it is written again from the directory alone.
- **Test.** `CollectedResultTest.aFinalResultOfAnEarlierReleaseIsCorrectedWithoutItsCluster`.
- **Cost.** None.
