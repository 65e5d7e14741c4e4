# The system tests ignored uncaught exceptions

Found by a model that reviewed the weakened tests.

## How it showed

A thread of a master, a worker or a client in the test's process could die of an exception, and the test passed.

## Cause

A stopped Ratis server can end a thread on its closed log, so Awaitility's check had been switched off as a whole.

## Fix

JUnit loads the store's `BackgroundFailures` for every test of the store and every system test. It exempts only that exception.

## Test

`BackgroundFailuresTest`.

## Cost

Tests run concurrently, so the one that fails need not be the cause. The message has the thread and its stack.
