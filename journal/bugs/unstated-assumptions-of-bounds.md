# Two bounds held only under an assumption that nothing stated

Found by a model that tested the proofs.

## How it showed

"3 hosts do not suffice" was false by the manual for a host that is off, beside a host with an agent. With `--minimize cost`, `migrations_lower_bound` was 1, although a plan on as many hosts moves nothing.

## Cause

A host that is off is charged the largest agent demand, and the bound on moves is for the cost. Both are right, and the manual said neither.

## Fix

The summary and docs/hosts.md state the first, and docs/output.md and docs/cost.md the second.

## Test

`HostRulesRunTest.assumedAgentsOfAHostThatIsOffAreStated`. The second is a change of the manual only.
