# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code at the time
of its decision, and [the manual](../README.md#manual) the present. Within a subject, later entries mostly build on earlier ones.

## Input and plans

- [Reading planners' files](input.md)
- [Summary rows and tests of the data](summary-rows-and-data-tests.md)
- [Rows that are not placed, and hosts of different sizes](inventory.md)
- [Pins and clusters](clusters.md)
- [From a placement to a plan](planning.md)
- [Unattended plans on exports that the readers had not seen](acceptance-review.md)
- [A contract for the input](input-contract.md)
- [Source formats: RVTools and next-hosts.csv](source-formats.md)
- [Real host sizes and rules in the model](host-sizes-and-rules.md)
- [Spread groups and a tolerated failure in the model](failure-rules.md)
- [Searching under spread groups and restarts](rule-search.md)
- [Time series](time-series.md)
- [Stopped VMs are items](stopped-vms.md)
- [A list of allowed hosts for each VM](host-lists.md)
- [Sets of nearly all hosts](host-bitmaps.md)

## Moves

- [Few migrations](migrations.md)
- [The migration phase as rounds](migration-phase.md)
- [The search for few moves](migration-search.md)
- [Subset exchanges and size-dependent costs for few moves](migration-subsets.md)
- [Prices, dives and a proof for the moves](move-bound.md)
- [Effort that follows the gap in moves](move-effort.md)
- [Effort that follows the expected gain in moves](move-return.md)
- [An auction instead of dives](move-auction.md)
- [Completing an auction on tight nights, and cycles of moves](move-completion.md)
- [Restarts in the proof of the moves, and the effort that is left](move-proof-restarts.md)
- [Recording the steps of the proof of the moves](move-proof-records.md)
- [Few moves at every size: shards of the current hosts](move-shards.md)
- [The last hosts without moving every VM: a bonus for staying](stay-bonus.md)
- [The most hosts within a limit on moves](move-limit.md)
- [A bound on moves at every size: box prices](move-boxes.md)
- [The plan in time: priorities, dependencies and the window](plan-in-time.md)
- [Which hosts to empty within a window](window-hosts.md)
- [The OpenStack driver](openstack.md)
- [Memory moved](memory-moved.md)
- [What a planner decides: prices, sites and host failures](planner-decisions.md)
- [Moves on hosts of several types](moves-on-host-types.md)
- [When a plan with many moves is executable](needless-moves.md)
- [The moves of large pools: exchanges that stay feasible](move-exchanges.md)

## Finding placements

- [Local search: overload weights or a priced pool](local-search.md)
- [Rounding the LP, with its prices as a resource](lp-rounding.md)
- [Letting the placement search accumulate](accumulating-search.md)
- [The last host](last-host.md)
- [Incumbents near the current placement, and what 200 workers add](near-incumbents.md)

## Bounds on hosts

- [The pattern LP: master and heuristic pricing](pattern-lp.md)
- [A master over size classes](class-master.md)
- [Converging the root LP on heavy tails](root-convergence.md)
- [An LP value next to an integer, and refuted prices](root-cuts-and-repair.md)
- [The exact-pricing kernel](pricing-kernel.md)
- [Making the root pricing tree small](pricing-tree-size.md)
- [Dividing the discount of a pricing tree](discount-shares.md)
- [Rebalancing prices for a small pricing tree](price-rebalancing.md)
- [A bound for regions from item classes](class-bound.md)
- [A bound for regions from the waste of outliers](waste-bound.md)
- [The serial ends of a large run](large-run-ends.md)
- [Count trees](count-tree.md)
- [A count tree that is a function of its certificate](count-tree-replay.md)
- [The root LP and count trees of large nights](large-night-bounds.md)
- [A packing tree that closes gaps](pool-tree.md)
- [The remaining work of a pool tree](pool-tree-estimate.md)
- [A faster pool tree, and one that fills a cluster](pool-tree-speed.md)
- [Rounds of a pool tree, planned from its estimates](pool-tree-rounds.md)
- [The search and the bound for host types](host-types.md)
- [Minimizing the cost](cost.md)

## The solver's strategy

- [An explicit strategy](strategy.md)
- [Searching a large night on shards](shards.md)
- [The nights that hold up a midnight](slow-proofs.md)
- [The cost of an open night](open-night-cost.md)
- [Proofs from the outliers alone, and the nights that stay open](outlier-prover.md)
- [Which kinds of task and which solvers earn their lines](solver-portfolio.md)
- [The start of a hard night](hard-night-start.md)
- [Slots follow measured use](measured-use.md)
- [The slowest nights of a midnight](slowest-nights.md)

## Verification

- [The verifier](verifier.md)
- [Checking count trees and pool certificates](count-and-pool-checkers.md)
- [Verifying the bound on moves, and a second reading of the plan's checks](move-verifier.md)
- [Keeping a false bound out of the output](certificate-checks.md)
- [Checking a result before it is written](result-checks.md)
- [Checking host rules without the model's reduction](host-rule-checks.md)
- [Who may give a verdict on a proof](faulty-workers.md)

## Reviews and tests

- [Review of the count tree and pool proofs](proof-review.md)
- [Independent check of the promises](promise-check.md)
- [Mutating the conditions that a bound rests on](mutation-tests.md)
- [Simulating two drivers on one thread](fault-simulation.md)
- [The duration of the test suite](test-suite-duration.md)
- [Leads that nobody has followed up](open-leads.md)
- [Scripts of the testers](scripts/README.md)
- [Tests on a busy machine](tests-under-load.md)

## Rounds

- [How two trees share one engine](search-api.md)
- [Work-unit budgets against wall-clock budgets](budgets.md)
- [Splitting and repartitioning the frontier](partitioning.md)
- [Fixed against adaptive round length](round-length.md)
- [The fixed cost of a round](round-overhead.md)
- [Resuming a run of another build](stored-runs.md)
- [A staged result instead of a trusted estimate](staged-result.md)
- [The floor of the deadline](deadline-floor.md)
- [The reserve of a client with many runs](burst-reserve.md)

## Batch jobs

- [Shared inputs: direct or peer to peer](input-distribution.md)
- [Central against tree merge](merge-shape.md)
- [Stragglers: speculation or returning the input](stragglers.md)
- [The master's cost per task](master-throughput.md)
- [The local pool: slots per process](local-pool.md)
- [Memory of workers and of conflict groups](worker-memory.md)
- [Mapping a round onto a Slurm array](slurm.md)

## Runs on a cluster

- [Who owns a run](cluster-owned-runs.md)
- [Where drivers run](driver-placement.md)
- [A run that exhausts a master's memory](driver-memory.md)
- [Overload on the leader](admission.md)
- [Midnight on 400 cores](midnight.md)
- [Where the time goes at full size](time-breakdown.md)
- [Many runs on one cluster](many-runs.md)
- [Short runs beside an open night](short-runs-first.md)
- [The order of runs](run-order.md)
- [A night's path through the client](client-path.md)
- [The leader in a burst of new runs](leader-burst.md)
- [First plans under overload](first-plans.md)

## Storage

- [Store layout](store-layout.md)
- [The cost of a night in the replicated store](store-throughput.md)
- [Master recovery](master-recovery.md)
- [Restarting without the third master](master-exclusion.md)
- [Five masters](five-masters.md)
- [Changes of the members](member-changes.md)
- [A first master that is restored from before the growth](restored-first-master.md)
- [Checking five masters and changes against client histories](fault-histories.md)
- [Identities](identities.md)
- [Sharing a cluster among teams](teams.md)
- [Cluster clock](cluster-clock.md)
- [A suspension ends no run](suspension-and-deadlines.md)
- [Backup, restore and the identity of a data directory](backup-and-restore.md)
- [Reading a damaged backup file](damaged-backups.md)
- [Restarting beside a master that cannot load its log](full-disk-restart.md)
- [Known issues of the masters that no fix removes](limits-of-the-masters.md)
- [Addresses that change without a commit](member-addresses.md)
- [A replaced master is a lost disk](replaced-masters.md)

## Commands

- [Meeting the deadline whatever hangs](deadline.md)
- [A result without the cluster](client-fallback.md)
- [Exit statuses that a script can act on](exit-statuses.md)
- [One immutable result, published by one rename](atomic-results.md)
- [Cold start](cold-start.md)
- [Cold workers](cold-workers.md)
- [The fixed cost of a night](fixed-cost.md)
- [Executing a plan](apply.md)
- [A tutorial that a test runs](tutorial.md)
- [Only evidence ends an action](apply-evidence.md)
- [A queue for the clusters of a site](cluster-queue.md)
- [What `apply` cannot know or prevent](apply-limits.md)
- [Spread groups in a plan that ends early](apply-spread-groups.md)

## Measurements of releases

- [Baseline](baseline.md)
- [Running on 400 cores and 1,000 machines](scale-runs.md)
- [Figures of release 0.1.0](figures-0.1.0.md)
- [Figures of release 0.2.0](figures-0.2.0.md)
- [Figures of release 0.7.0](figures-0.7.0.md)
- [Alternating runs against 0.8.0](alternating-runs.md)

## Bugs

[The index of bugs](bugs/README.md) lists the entries on single bugs.
