# "No other host has storage for it" beside an empty spare

- **Found by** a model that tested the plans.
- **Symptom.** A stopped VM on a host in maintenance got no `to_host` and exit status 9, although a spare that stays on had room.
- **Cause.** The targets were the hosts of the placement only.
- **Fix.** Spares are the last targets, with their own residual storage. `source.relocates_to_spares` in `instance.json` tells the checkers so, and runs of older releases verify by their own rule.
- **Test.** `UnplannedRulesTest.spareIsTheLastTargetOfAStoppedVm`, `UnplannedRowRunTest`.
- **Cost.** None.
