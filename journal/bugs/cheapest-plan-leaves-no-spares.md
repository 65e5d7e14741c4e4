# The cheapest plan left too few spare hosts

Suspected in the notes on costs, and confirmed by a model.

## How it showed

With 40 small and 10 large hosts, `--minimize cost --spare-hosts 30` asked for 11 further hosts with exit status 7. Four large and 16 small hosts suffice.

## Cause

Every search for a plan selects hosts by their cost, and none limited their number.

## Fix

If no plan leaves the spares, `SpareSearch` repairs the placement on as many hosts as may run VMs, and bisects on how many of them are the largest ones. It finds the cost 560 of that example.
The bound still ignores the spares, so the result has a gap.

A model then showed the same symptom with `--tolerate-failures 1`, because the repair for the failure rules selected its hosts by cost again. `RuleGate` now makes the same bisection with that repair.

## Test

`CostRunTest.cheapestPlanLeavesTheSpares`and `cheapestPlanThatToleratesAFailureLeavesTheSpares`.
