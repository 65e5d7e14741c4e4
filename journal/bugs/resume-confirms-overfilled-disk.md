# `resume` confirmed a plan of 0.8.0 that overfills a disk

Found by a model that tested the stored runs of 0.8.0.

## How it showed

`resume` exited with 0 and kept `executable` for a plan that `verify` and `apply` reject, because a move or a relocation overfills a disk beside stopped VMs.

## Cause

The rule was only in the audit of the written files, and a final result was confirmed without that audit.

## Fix

`LegacyRelocations` applies the verifier's audit to every result of such a run before it is kept or published. A plan that fails gets the outcome `input_outdated` with the verifier's message, and its files then verify.

## Tests

`StoppedVmRunTest.resumeDoesNotConfirmAnUnsafePlanOfRelease080`, of which three cases failed before.
