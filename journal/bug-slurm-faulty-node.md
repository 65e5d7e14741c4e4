# One faulty Slurm node used up the retries of most tasks

- **Found by** a model that read the code, and reproduced by another on two nodes.
- **Symptom.** With another build on one of two nodes, 6 of 8 rounds were cut short.
- **Cause.** An element kept claiming after a failure, and took each retry within milliseconds. Failures counted regardless of the node.
- **Fix.** An element exits after 4 failures in a row. Once another node has completed a task, `AttemptTracker` counts the failures of a node without a success as losses,
  which revives the abandoned tasks, and further arrays exclude that node.
  They also exclude a node on which an element could not start, which could otherwise get three arrays in a row and fail the run. An array that Slurm rejects is submitted without exclusions.
- **Test.** `AttemptTrackerTest.failuresOnOneNodeAbandonNoTaskOnceAnotherNodeSucceeds`, `ElementRunnerTest.elementOnWhichEveryAttemptFailsLeavesTheQueueToOthers`,
  `SlurmBackendTest.arrayAvoidsTheNodesOnWhichElementsCouldNotStart`.
- **Cost.** Each round finds the node again. A round whose elements all start on that node is still cut short.
