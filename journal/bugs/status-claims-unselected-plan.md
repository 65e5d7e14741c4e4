# `status` and `list` said optimal for a plan that was not the delivered one

- **Found by** three models, which tested request histories, the clients and upgrades.
- **Symptom.** For several clusters under `--max-moves 20`, `status` gave `optimal` on 15 hosts, and the result had 21. For a run that 0.2.0 had submitted
  with `--max-moves`, it gave 9 hosts and the result 16.
- **Cause.** Each run selects a plan as if it had the whole limit, and only a client selects for the totals. 0.2.0 did not record the limit outside the spec,
  nor the bound for rounded demands. No release recorded a price of moves there. An unknown plan was also reported as `max_moves`.
- **Fix.** `ClaimLimits` derives these fields from the spec, for new definitions and for stored ones that lack them. A status omits `status`, `hosts`, `gap` and a stop
  reason that describes the plan until no client can select another. `status DIR` of several clusters has them once the totals are on disk.
- **Rejected.** Omitting the fields for every run of an earlier release: most have no limit on moves.
- **Test.** The first two of `ClusterClaimTest`, and `RunSummaryTest`, which expected `max_moves` for an unknown plan.
- **Cost.** `status` and `list` download the definition of each run that 0.3.0 or an earlier release has submitted.
