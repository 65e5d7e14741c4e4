# A speculative attempt stayed pending beside free CPUs

- **Found by** a model that tested the [further array for stragglers](speculation-gets-no-element.md), before its release.
- **Symptom.** One element hung on a healthy node, and the other node was full or drained. The round was cut short after 75 s, which 0.5.0 completed in 19 s.
- **Cause.** The further array excluded the straggler's node, and its pending element counted as available.
- **Fix.** Such an element no longer counts. If a query finds it pending, a second array follows without that exclusion, and the first to start claims the attempt.
- **Rejected.** Replacing the first array. The second may start on a node that does hang, and none would then wait for the other nodes.
- **Test.** `SlurmBackendTest.speculativeAttemptRunsOnTheNodeOfItsStragglerIfNoOtherIsFree`.
- **Cost.** One more array and one query interval if no other node is free.
