# `verify --input` rejected a sound run of 0.8.0

Found by a model that tried to break `placement_hosts`, before its release.

## How it showed

A run of 0.8.0 with `--tolerate-failures 1`, a spread partner on a disconnected host and the `allowed_hosts` that 0.8.0 had asked for failed with "instance.json does not follow from vms.csv".

## Cause

The reader now added `placement_hosts` that equal those `allowed_hosts`.

## Fix

A VM that its `allowed_hosts` already confine stays unchanged. The code version of 0.8.0 was also missing from the list of earlier releases, for which another reading of the input is only a warning.

## Tests

`ConfinedVmTest`.
