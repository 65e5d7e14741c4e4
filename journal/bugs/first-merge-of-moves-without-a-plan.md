# The first merge of the moves failed if no result was usable

Found by a model that ran nights with a faulty worker.

## How it showed

The run ended with exit status 1 and a `NoSuchElementException`, in 2 of 84 cases. 184 runs with sound workers did not show it.

## Cause

With failure rules, the merge compared its plan with the previous round's, of which there was none. That needs a first round whose results all belong to another incumbent.

## Fix

Such a merge counts as progress.

## Tests

`RuleMigrationTest.firstMergeWithoutAUsableResultHasAPlan`.
