# `10GbE` was refused as a link speed

Found by a model that tested the input.

## How it showed

The message named no option that reads it.

## Cause

Only the units of a data rate were accepted.

## Fix

`G`, `Gb`, `GbE` and `GBit/s` are bits per second in that column. Any other refusal names `--hosts-value`.

## Tests

`LinkSpeedColumnTest`.
