# Rounding gave a placement above the exact capacity

- **Found by** a model that tested the proofs.
- **Symptom.** A VM of 0.5 joined one that filled a host of 999999999.999999999999999. The result was `optimal`, and `verify --full --input` accepted it.
- **Cause.** `fitFractions` rounded 0.5 down to 0, and `fitItems` assumes that 0 is exact. No checker summed the exact demands. The argument of `fitFractions` also covered only the usable
  capacity of the planned size, not the load limit during moves or a larger host.
- **Fix.** `fitFractions` turns no positive demand into 0, and needs its margin for both limits of every host size. `instance.json` has `exact_demands` whenever a resource is rounded.
  `Plan`, which `solve` and `verify` construct, and `check_run.py` sum them for each host.
- **Test.** `ExactDemandsTest`, `UnplannedRowRunTest`.
- **Cost.** A larger `instance.json` for rounded inputs. The moves are still replayed on the scaled demands, so an item that `fitItems` lowered can exceed the load limit by one
  scaled unit, under 1e-8 of a host, while VMs move (`KnownInputIssueTest`).
