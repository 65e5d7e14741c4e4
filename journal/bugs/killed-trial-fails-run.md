# A SIGKILL of the trial process failed its run

Found by a model that read the code.

## How it showed

The run ended as too large for the heap.

## Cause

The exit status 137 counted as a lack of memory, since the kernel ends a process that way. So do an operator, and the kernel for the memory of another process.

## Fix

A killed trial is repeated once. A run that really exhausts the machine therefore fails after two trials instead of one.

## Tests

`TrialProcessTest`.
