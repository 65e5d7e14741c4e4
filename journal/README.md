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

## Moves

- [Few migrations](migrations.md)
- [The migration phase as rounds](migration-phase.md)
- [The search for few moves](migration-search.md)
- [Subset exchanges and size-dependent costs for few moves](migration-subsets.md)
- [Prices, dives and a proof for the moves](move-bound.md)
- [Effort that follows the gap in moves](move-effort.md)
- [Effort that follows the expected gain in moves](move-return.md)
- [Memory moved](memory-moved.md)
- [What a planner decides: prices, sites and host failures](planner-decisions.md)

## Finding placements

- [Local search: overload weights or a priced pool](local-search.md)
- [Rounding the LP, with its prices as a resource](lp-rounding.md)
- [Letting the placement search accumulate](accumulating-search.md)
- [The last host](last-host.md)

## Bounds on hosts

- [The pattern LP: master and heuristic pricing](pattern-lp.md)
- [A master over size classes](class-master.md)
- [Converging the root LP on heavy tails](root-convergence.md)
- [An LP value next to an integer, and refuted prices](root-cuts-and-repair.md)
- [The exact-pricing kernel](pricing-kernel.md)
- [Making the root pricing tree small](pricing-tree-size.md)
- [Dividing the discount of a pricing tree](discount-shares.md)
- [Count trees](count-tree.md)
- [A count tree that is a function of its certificate](count-tree-replay.md)
- [A packing tree that closes gaps](pool-tree.md)
- [The remaining work of a pool tree](pool-tree-estimate.md)
- [A faster pool tree, and one that fills a cluster](pool-tree-speed.md)
- [Rounds of a pool tree, planned from its estimates](pool-tree-rounds.md)

## The solver's strategy

- [An explicit strategy](strategy.md)
- [Which kinds of task and which solvers earn their lines](solver-portfolio.md)
- [The start of a hard night](hard-night-start.md)
- [Slots follow measured use](measured-use.md)

## Verification

- [The verifier](verifier.md)
- [Checking count trees and pool certificates](count-and-pool-checkers.md)
- [Verifying the bound on moves, and a second reading of the plan's checks](move-verifier.md)
- [Keeping a false bound out of the output](certificate-checks.md)
- [Checking a result before it is written](result-checks.md)

## Reviews and tests

- [Review of the count tree and pool proofs](proof-review.md)
- [Independent check of the promises](promise-check.md)
- [Mutating the conditions that a bound rests on](mutation-tests.md)
- [Simulating two drivers on one thread](fault-simulation.md)

## Rounds

- [How two trees share one engine](search-api.md)
- [Work-unit budgets against wall-clock budgets](budgets.md)
- [Splitting and repartitioning the frontier](partitioning.md)
- [Fixed against adaptive round length](round-length.md)
- [The fixed cost of a round](round-overhead.md)
- [Resuming a run of another build](stored-runs.md)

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
- [Many runs on one cluster](many-runs.md)
- [Short runs beside an open night](short-runs-first.md)

## Storage

- [Store layout](store-layout.md)
- [The cost of a night in the replicated store](store-throughput.md)
- [Master recovery](master-recovery.md)
- [Restarting without the third master](master-exclusion.md)
- [Cluster clock](cluster-clock.md)

## Commands

- [Meeting the deadline whatever hangs](deadline.md)
- [A result without the cluster](client-fallback.md)
- [Exit statuses that a script can act on](exit-statuses.md)
- [Cold start](cold-start.md)
- [The fixed cost of a night](fixed-cost.md)

## Measurements of releases

- [Baseline](baseline.md)
- [Running on 400 cores and 1,000 machines](scale-runs.md)
- [Figures of release 0.1.0](figures-0.1.0.md)
- [Figures of release 0.2.0](figures-0.2.0.md)

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix and the test.

- ["No other host has storage for it" beside an empty spare](bug-spare-not-a-relocation-target.md)
- [`--ignore-column` for a VM column dropped the hosts' states](bug-ignore-column-in-both-files.md)
- [`--retention 90` and `--older-than 6M` deleted fresh runs](bug-ambiguous-deletion-age.md)
- [A `.vbp` item after a comment was dropped](bug-vbp-item-after-comment.md)
- [A bound was left unchecked although the deadline had room](bug-bound-unchecked-despite-time.md)
- [A burst of large runs failed behind the trials, and `fetch` blocked](bug-runs-fail-behind-trials.md)
- [A catch-up fetched 64 packs at once whatever their size](bug-unbounded-pack-fetch.md)
- [A certificate that every user could write was trusted](bug-writable-certificate.md)
- [A column `host` was not read, and hosts that ran VMs were powered off](bug-host-column-not-read.md)
- [A column with the UUIDs of the hosts was not read, nor a site that the files disagree on](bug-host-identifier-column-not-read.md)
- [A command could overwrite settings that another one had just stored](bug-settings-lost-before-lock.md)
- [A controller restart at a driver's start failed the run](bug-slurm-controller-outage.md)
- [A count prover proposed a tree that it had given up as too deep](bug-deep-count-tree-proposed.md)
- [A count tree's node ignored its budget and its interrupt](bug-count-node-without-a-limit.md)
- [A deadline given to `resume` during an outage never reached the cluster](bug-new-deadline-lost-in-outage.md)
- [A delayed request moved the run's deadline by its delay](bug-delayed-request-moves-deadline.md)
- [A directory of a cluster that was started from a backup replaced the original's runs](bug-directory-of-a-restored-copy.md)
- [A directory with rounds that a restored cluster lacks took that cluster's stop reason](bug-directory-ahead-of-restored-cluster.md)
- [A disk that filled during `resume` left no `result.json`](bug-full-disk-deletes-result.md)
- [A failed `fetch` of several clusters deleted `next-hosts.csv` and `report.html`](bug-failed-fetch-deletes-totals.md)
- [A `fetch` just after the deadline derived a worse plan](bug-fetch-after-deadline-worse-plan.md)
- [A filter missed its row without a message](bug-filter-matches-nothing.md)
- [A follower that was cut off from the leader was reported as healthy](bug-cut-off-follower-reported-healthy.md)
- [A full master that won an election blocked reads and failed open runs](bug-full-leader-blocks-reads.md)
- [A higher uptime deleted new runs on a single master](bug-uptime-of-another-container.md)
- [A host that reported VMs was powered off](bug-host-vm-count.md)
- [A host's capacity came from a column of another quantity](bug-capacity-from-another-column.md)
- [A host's cell was read in the wrong unit and capped](bug-host-capacity-unit.md)
- [A late `resume` returned the result of an earlier deadline](bug-resume-returns-earlier-deadline.md)
- [A master discarded its intact log](bug-intact-log-discarded.md)
- [A master with a higher term was never readmitted](bug-higher-term-blocks-readmission.md)
- [A migration phase whose rounds were all shortened could not be resumed](bug-shortened-phase-is-final.md)
- [A name above the length limit ended in `StackOverflowError`](bug-long-name-overflows-stack.md)
- [A plain `resume` replaced a run's limits and deadline with those of its directory](bug-resume-replaces-limits.md)
- [A rejected `resume --cluster` was stored in the directory](bug-rejected-cluster-is-stored.md)
- [A repeated `resume` undid an acknowledged `cancel`](bug-repeated-resume-undoes-cancel.md)
- [A `resume` could lower the proven bound of rounded demands](bug-rounded-bound-falls.md)
- [A `resume` just before the deadline wrote round 0, although the cluster had the optimum](bug-resume-near-deadline-ignores-cluster.md)
- [A `resume` without time replaced a plan with a worse one](bug-resume-without-time-worsens-plan.md)
- [A round that the cluster had lost made its earlier rounds unreadable](bug-lost-round-blocks-earlier-rounds.md)
- [A row with too many fields was accepted](bug-shifted-csv-fields.md)
- [A run in its migration phase failed after an upgrade](bug-unfinished-migration-phase-without-tasks.md)
- [A run read its `SolveOptions` after the caller had changed them](bug-options-read-after-creation.md)
- [A run that fills the leader's heap in a later round can fail another run (open)](bug-heap-exhaustion-blames-another-run.md)
- [A run that its cluster had refused ended as optimal](bug-refused-submission-exits-0.md)
- [A run wrote to a directory that it no longer owned](bug-moved-directory-receives-rounds.md)
- [A size column under an unknown header was ignored](bug-host-size-not-planned.md)
- [A slow listener made a cluster's result stale](bug-slow-listener-stale-result.md)
- [A starting master reported the role `failed`](bug-starting-master-reported-failed.md)
- [A stopped VM was charged its disk speed](bug-disk-speed-read-as-storage.md)
- [A stopped VM's `root_gb` was not counted](bug-stopped-storage-under-other-names.md)
- [A torn last write of the log prevented a restart](bug-torn-log-write.md)
- [A transient read error during the proof check marked the run as refuted](bug-read-error-refutes-run.md)
- [A value that forbade a move was neither a pin nor refused](bug-pin-in-other-words.md)
- [A VM moved onto a host that the VM table showed as down](bug-failed-host-in-vm-table.md)
- [A worker that kept crashing used up the retries of tasks](bug-crashing-worker-abandons-tasks.md)
- [An added host took the name of a loaded one](bug-added-host-name-in-use.md)
- [An attempt that waited for the root's pool ignored its interrupt](bug-pool-root-wait-ignores-interrupt.md)
- [An excluded VM was dropped as a sample of its namesake](bug-namesake-dropped-as-sample.md)
- [An interrupt of `FleetRun.solve` deleted the total `result.json`](bug-interrupted-fleet-deletes-totals.md)
- [An unrelated column made a running VM stopped, finished or an agent](bug-unrelated-column-stops-a-vm.md)
- [Another host's agents closed a host, and the bounds had no caveat](bug-closed-host-without-caveat.md)
- [Clients and workers never learned the new address of a replaced master](bug-moved-master-not-found.md)
- [`cluster start` killed a cluster whose disk was nearly full](bug-cluster-start-with-full-disk.md)
- [Concurrent `credentials` commands overwrote each other](bug-concurrent-credentials.md)
- [Copying the output directory released its lock](bug-copy-releases-lock.md)
- [Damage to the log of a running master went unnoticed](bug-log-damaged-under-a-running-master.md)
- [`delete --older-than` deleted a run that had just been resumed](bug-deletion-of-resumed-run.md)
- [`delete DIR` reported runs as deleted that the cluster never had](bug-delete-reports-missing-runs.md)
- [Different groups were merged](bug-different-groups-merged.md)
- [Elements that started suspended failed the run](bug-slurm-suspended-elements.md)
- [`fetch --max-gap` replaced the placement of an earlier release](bug-new-gap-limit-replaces-plan.md)
- [`fetch` and `resume` exited with 0 although plan files were missing or truncated](bug-damaged-plan-files-accepted.md)
- [`fetch` moved the stored deadline, and dropped unsent settings](bug-fetch-moves-deadline.md)
- [Further spellings of capacities, counts and rules were misread](bug-further-host-and-rule-misreads.md)
- [Host sizes, totals, merged groups and rules in the VM table were misread](bug-misplaced-sizes-totals-and-rules.md)
- [Large runs that expired in the queue exhausted the leader's heap](bug-expiring-queue-exhausts-leader.md)
- [Lost packs stayed unrepaired while the cluster was healthy](bug-lost-packs-stay-unrepaired.md)
- [`next-hosts.csv` had the planner's sizes and states](bug-next-hosts-derived-facts.md)
- [One anti-affinity group was read as two](bug-anti-affinity-group-split.md)
- [One damaged pack made `resume` write round 0 and cancel the cluster's run](bug-damaged-pack-overwrites-result.md)
- [One directory of another cluster replaced all runs](bug-directory-of-another-cluster.md)
- [One fast clock deleted new runs](bug-one-fast-clock-deletes-runs.md)
- [One faulty Slurm node used up the retries of most tasks](bug-slurm-faulty-node.md)
- [One stalled commit, or two slow launches, ended a run long before its deadline](bug-stall-ends-run-early.md)
- [One unreadable segment prevented a master's start](bug-unreadable-segment-prevents-start.md)
- [Open: a run of an earlier release gets another placement in a new directory](bug-earlier-run-in-new-directory.md)
- [Quadratic and repeated work after the cutoff](bug-quadratic-output.md)
- [`resume --backend local` left a killed driver's array in the queue](bug-slurm-array-left-queued.md)
- [`resume` and `fetch` undid an edit of `next-hosts.csv`](bug-edited-next-hosts-overwritten.md)
- [`resume` can recreate a deleted run (open)](bug-deleted-id-is-forgotten.md)
- [`resume` of several clusters gave each the first one's backend](bug-resume-gives-first-backend.md)
- [`resume` reopened an optimal run, and waited in the queue for a result that existed](bug-resume-reopens-finished-run.md)
- [`resume` returned the result of a deadline that another directory had extended](bug-resume-returns-result-of-former-deadline.md)
- [Rounding gave a placement above the exact capacity](bug-rounding-overloads-a-host.md)
- [`Run.solve` in a parallel stream hung until its deadline](bug-solve-in-common-pool-hangs.md)
- [Runs of release 0.1.0 aged from their deadline](bug-age-of-old-runs.md)
- [Runs that needed no search ended as `not_searched`](bug-not-searched-without-need.md)
- [`status` and `list` said optimal for a plan that was not the delivered one](bug-status-claims-unselected-plan.md)
- [`status DIR` said `running` for a stopped run while `DIR` was locked](bug-status-of-locked-directory.md)
- [`status` exited with 0 although its output was lost](bug-query-with-unwritable-output.md)
- [`status` reported a result that the joined files did not hold](bug-status-ignores-stale-totals.md)
- [`submit()` and then `solve()` overwrote `run.pb` after an outage](bug-submit-then-solve-overwrites-run.md)
- [The cluster was healthy while a follower could store no pack](bug-healthy-with-failing-pack-writes.md)
- [The count, pin and groups of rows that are not placed were ignored](bug-rules-of-unplanned-rows.md)
- [The driver planned for workers of another code version](bug-driver-counts-other-versions.md)
- [The headroom balancer's sum could depend on the JDK](bug-risk-sum-depends-on-jdk.md)
- [The option beside a trade-off did not select it](bug-trade-off-option-under-a-price.md)
- [The pool root was solved again in every round](bug-pool-root-repeats.md)
- [The search of a certificate with cuts was not charged](bug-cut-proof-not-charged.md)
- [The Slurm backend deleted a user's files and cancelled jobs of their names](bug-slurm-deletes-user-files.md)
- [The upper row of a header was dropped with its rule](bug-upper-header-row-dropped.md)
- [Two kinds of output directory made every Slurm element fail](bug-slurm-output-paths.md)
- [Two old directories outvoted the current one after an upgrade](bug-old-directories-outvote-the-current-one.md)
- [Uncalculated formulas were read as 0, or as no pin](bug-uncalculated-formulas.md)
- [Units in number formats were dropped](bug-unit-in-number-format.md)
- [`verify` rejected the result of a 0.2.0 client whose leader had been upgraded](bug-verify-rejects-earlier-client.md)
- [VMs moved into another cluster or onto a standalone host](bug-host-joins-the-only-cluster.md)
- [With dense groups, tasks ran for many times their budget and ignored their interrupt](bug-dense-groups-overrun-tasks.md)
- [With unequal hosts, commands claimed proofs that the input refuted](bug-claims-for-unequal-hosts.md)
- [Wrong credentials left a directory behind on an overloaded client](bug-credentials-probe-under-load.md)
