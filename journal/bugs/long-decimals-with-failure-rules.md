# Demands with 16 decimals made a plan with failure rules move nearly every VM

Found by a model that tested the search.

## How it showed

1,000 VMs whose `cpu` was a third of their vCPUs, as Python prints it, with `--tolerate-failures 1`: 980 moves with exit status 0, or status 1 under `--max-moves 300`.

## Cause

The repair and the annealing summed loads in doubles. The scaled capacity was above 2^53, so a host could look valid and fail the exact check, which rejected the whole placement.

## Fix

Both sum in longs: 261 moves on the same 158 hosts, and 167 under the limit. Rounding the demands up to what doubles can sum was tried first. It cost a host, and still gave 981 moves,
because the optimal placements fill hosts exactly.

## Test

`RuleMigrationTest.overloadBelowTheResolutionOfADoubleIsRepairedOnTheExistingHosts`.
