# A fleet of only some clusters failed after its search

- **Found by** a model that tested the Java API.
- **Symptom.** `FleetRun.create` accepted a part of the list of `readFleet`, and `solve` failed after the whole search.
- **Cause.** Only the totals checked that the runs cover one input.
- **Fix.** `create` makes the same check before it writes a file.
- **Test.** `FleetRunTest.aSubsetOfTheClustersIsRefusedBeforeAnyFileIsWritten`.
