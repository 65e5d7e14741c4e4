# A move whose call was cut freed its slot at once

- **Found by** a model that tested the fixes of `apply`, before their release.
- **Symptoms.** After exit status 255, the next move started beside the hidden one, above `--max-parallel-moves`.
- **Cause.** Only a running attempt held a slot, and the attempt ended with its call.
- **Fix.** The attempt lasts while its effect is awaited, as an inherited one does.
- **Tests.** `UnknownOutcomeTest.aMoveWhoseCallWasCutKeepsItsSlotWhileItsEffectIsAwaited`.
- **Cost.** Without `running-migrations.csv`, such a move that has no effect delays the night by up to five minutes.
