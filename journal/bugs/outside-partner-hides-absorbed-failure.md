# `absorbed_failures` omitted a host whose VMs can restart

Found by a model that compared results with an exhaustive search.

## How it showed

Without `--tolerate-failures`, a VM whose spread partner was on a disconnected host got no restart in that domain. The result then counted too few absorbed failures, and asked for a needless spare. 5 of 360 random inputs with such members showed it.

## Cause

Without that option the reader narrows `allowed_hosts`, [for the stronger bound](outside-partner-restricts-restarts.md), and the search for restarts used the narrowed set.

## Fix

The VM keeps its former set as `restart_hosts`, which only that search reads. So no plan and no bound depends on it.

## Tests

`AbsorbedFailureTest` solves such an input and verifies the result, which repeats the search from `instance.json`.
