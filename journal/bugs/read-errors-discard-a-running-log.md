# Transient read errors discarded the log of a running master

Found by a model that read the store's code.

## How it showed

Reads of the log failed for a few seconds, and a master renamed its intact log to `raft-damaged-*`.

## Cause

The scrub took two equal errors in a row for damage.

## Fix

A failed system call counts as damage only after 60 s, as it does [during a start](load-errors-cost-intact-data.md). The master reports it at once.

## Tests

`LogFaultTest.transientReadErrorDiscardsNoRunningLog`.

## Cost

A log with an unreadable sector is restored 60 s later.
