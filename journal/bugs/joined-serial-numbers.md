# Two serial numbers on one line revoked neither certificate

Found by a model that read the changes to revocations.

## How it showed

It did not show in a run. Appending to a hand-edited `revoked.txt` without a final line break joins two serial numbers.

## Cause

Any hexadecimal line was a serial number, although an authority issues only those of 64 bits.

## Fix

A longer number makes the file damaged, which a master reports as its `problem`.

## Tests

`CredentialChangeTest.twoSerialNumbersOnOneLineAreRefused`.
