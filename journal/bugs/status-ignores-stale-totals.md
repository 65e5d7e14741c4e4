# `status` reported a result that the joined files did not hold

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** After commands on the clusters' own directories, `status DIR` advised `verify`, which failed.
- **Cause.** `FleetStatus` checked only that the total `result.json` existed.
- **Fix.** It compares the joined files with the clusters' files, and otherwise advises `resume`.
- **Test.** `DirectoryOwnershipTest.statusAsksForNewTotalsAfterACommandOnOneCluster`.
- **Cost.** `status` reads the clusters' tables.
