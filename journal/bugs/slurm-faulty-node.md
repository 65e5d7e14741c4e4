# One faulty Slurm node used up the retries of most tasks

- **Found by** a model that read the code, and reproduced by another on two nodes.
- **Symptom.** With another build on one of two nodes, 6 of 8 rounds were cut short.
- **Cause.** An element kept claiming after a failure, and took each retry within milliseconds. Failures counted regardless of the node.
- **Fix.** An element exits after 4 failures in a row. Once another node has completed a task, `AttemptTracker` counts all failures of a node without a success as one loss,
  which revives the abandoned tasks, and further arrays exclude that node.
  They also exclude a node on which an element could not start, which could otherwise get three arrays in a row and fail the run. An array that Slurm rejects is submitted without exclusions.
- **Failed attempt.** The element reported its node, and each failure counted as a loss. On the two-node case, the faulty node ran an earlier release, which reports nothing.
  The driver's batch script records the node instead.
- **Test.** `AttemptTrackerTest.failuresOnOneNodeAbandonNoTaskOnceAnotherNodeSucceeds`, `ElementRunnerTest.elementOnWhichEveryAttemptFailsLeavesTheQueueToOthers`,
  `SlurmBackendTest.arrayAvoidsTheNodesOnWhichElementsCouldNotStart`.
- **Cost.** Until the node is known, a round whose elements all start on it is still cut short.
