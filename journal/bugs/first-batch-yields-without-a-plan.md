# The first 128 clusters of a site yielded before their first task

Found by a model that tried to break [the queue of clusters](../cluster-queue.md), before its release.

## How it showed

1,000 clusters of 20 VMs on four cores ended with exit status 5 after 31 of 60 s. Five had no search.

## Cause

The first batch had an eighth of the time, and also paid for the cold start. The later batches were warm, and left half of the deadline unused.

## Fix

A search yields only once tasks have searched for its hosts and its moves. Before that, the site could not be executable anyway.

A search that has a plan can still yield with a gap, although later batches leave time unused.

## Tests

`CutoffLimitTest`.
