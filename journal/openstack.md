# The OpenStack driver

## Problem

A move that Nova rejects costs a further plan, and one that it wrongly accepts breaks a rule. The export must therefore never offer a target that the scheduler would refuse,
although the API does not show how the scheduler is configured.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The client | openstack4j has no Placement API, and a dozen calls are needed | The JDK's HTTP client, Jackson and Failsafe |
| Reservations | As `headroom`, they would be visible in the schema. But a move may use headroom, and Placement refuses that | Subtracted from the capacities |
| Ratios that differ within a zone | Scaling to the highest makes a host of 64 cores at ratio 1 look like 4 cores beside one at 16, and bars large VMs from it. Scaling to the lowest loses `max_unit` | The lowest, with `max_unit` as a label |
| Aggregates | Only the flavors' extra specs miss tenant filters, isolated aggregates and image properties. One cluster for each combination of aggregates keeps ordinary VMs off the hosts with SSDs | A key that a flavor names is a requirement of that flavor. Every other key is a boundary |
| Names | The reader takes `vCLS-1` for an agent that stops with its host, and any tenant can choose that name | The UUID is the name |
| Stopped servers | A cold migration needs a confirmation, and changes what the tenant sees | Pinned |
| A host without a power program | As `maintenance`, it would be lost to all later nights | The reason of its disabled service marks it as `off` |

## A server that is being built

It has an allocation, but no host yet, so its host looks empty after it is disabled. The allocations of Placement are therefore compared with the servers. A live migration also holds an allocation on
each side, under two ids, and reading the services one after the other made those look foreign. Recent migrations are exempt for that reason.

## A host above its capacity

We expected a plan to relieve it, and raised a reservation to test that. Nova rejected all eleven attempts: a migration first writes an allocation of its own on the source, which Placement refuses there.
Such a host is therefore left as it is. No mock would have shown this.
