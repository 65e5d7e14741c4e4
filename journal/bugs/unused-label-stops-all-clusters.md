# A label that no VM required any more stopped every cluster

Found by a model that tested the input.

## How it showed

After the deletion of the only VM with `gpu=t4`, the whole input was refused.

## Cause

The label counted as undeclared content of the input.

## Fix

With several clusters, only those whose hosts differ in it are refused. The same change counts each label once: the search for such keys had visited every label for each key, which took minutes with 2,000 keys.

## Tests

`HostLabelsTest.labelThatNoVmRequiresRefusesOnlyItsCluster`. No test measures the time.
