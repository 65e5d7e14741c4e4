# `ClosingMemoryTest` failed on a busy machine

Found by a model that ran the whole suite beside other builds.

## How it showed

Two runs were loading where the test allows one.

## Cause

The test assumes that an admitted run holds the leader's memory, but waited only for that run's round 0. If the worker had not reconnected yet, the leader withdrew the job for a more urgent run, as it should. That run then loaded with an admission, beside the one that was being closed. With the worker stopped, the test fails every time.

## Fix

The fixture waits until the task has started. The assertions are unchanged.

## Tests

`ClosingMemoryTest`, and the two tests of `RunLifecycleTest` with the same premise.
