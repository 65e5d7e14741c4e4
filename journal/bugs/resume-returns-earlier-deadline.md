# A late `resume` returned the result of an earlier deadline

- **Found by** a model that tested the cluster.
- **Symptom.** Another directory, or a client that was then killed, had extended the run. `resume` returned 17 hosts while the cluster had 14.
- **Cause.** Every stored `deadline` result counted as final once the current deadline had passed.
- **Fix.** `Run` first asks the cluster for its number of rounds. During an outage it returns the stored result with a warning.
- **Test.** `CollectedResultTest.aLateResumeCollectsTheRoundsOfAnExtensionByAnotherClient`.
- **Cost.** One call, of up to 4 s during an outage.
