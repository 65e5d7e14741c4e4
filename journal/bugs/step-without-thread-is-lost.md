# A driver's step was lost if its executor lacked memory

Found by a model that read the code.

## How it showed

It was not seen on a real master. The run would stay admitted without a next step until its deadline.

## Cause

The step was handed to its executor inside a future's callback, which discards errors.

## Fix

After an `OutOfMemoryError` the step requests another permit. A flag keeps it from running twice, since the executor may have queued it before the error.
A second error within that request still loses the step.

## Tests

`StepPermitsTest.stepWhoseExecutorLacksMemoryRunsOnce`.
