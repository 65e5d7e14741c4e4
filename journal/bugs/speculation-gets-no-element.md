# Speculative attempts got no Slurm element

- **Found by** a model that tested Slurm runs under faults.
- **Symptom.** The node with all elements of a round hung. The run ended as `not_searched` beside an idle node.
- **Cause.** The hung elements counted against `--workers`, so no array was submitted for the queued duplicates.
- **Fix.** Stragglers no longer count, and the further array excludes their nodes.
- **Test.** `AttemptTrackerTest.speculativeAttemptsGetElementsIfAllOthersAreStragglers`.
- **Cost.** While it has stragglers, a round can have more elements than `--workers`.
