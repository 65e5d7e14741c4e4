# Executing a plan

A plan ended at a CSV file. A week of nights took 320 lines of glue, and with 3% of the migrations failing that glue had to block 21 power-offs of occupied hosts.
`apply` runs unattended, so each safety property had to follow from its structure.

## One thread, one cycle

`EventLoop` repeats four steps: take the returns of the driver, read one inventory, let each cluster decide, and sync the journal before it calls the driver.
The state is rebuilt from each inventory, and everything else is a fold over the journal's events, by the same code in a live run and after a restart.

- A decision always follows an inventory that began after each return on which it counts. "Disabled, then seen to be empty" needs no code of its own.
- A restart is no special path. A started action without an end is an attempt like any other, which the next inventory judges.
- The dry run is the same loop on a copy of one inventory in memory, so it cannot drift from the real one.

A thread for each move with a shared model of the hosts was not built. That model would be a second source of truth, which no inventory corrects.

## How often to read the inventory

The reader takes about 0.3 s for 14,000 rows on a loaded machine, so one inventory for each move would cost 30 times the budget of 10 ms. The table has single runs of
`OverheadBenchmark`, at a load of 70 to 105 on 32 cores.

| Design | Plan | Moves at once | Inventories | ms for each move |
|---|---|---|---|---|
| One inventory for each cycle | 13,220 moves, 18,000 VMs | Any | 21 | 1.5 |
| The same | The same | 20 | 766 | 27 |
| With reuse | The same | 20 | 70 | 8.2 |
| With reuse | The same | 1 | 237 | 16 |
| With reuse | 10,072 moves, 13,680 VMs | Any, 20, 1 | 13, 69, 161 | 1.3, 2.2, 7.0 |

The first design looked finished until it met a limit on the total moves, which makes one cycle of each 20 moves. With reuse, a move that has returned frees its slot at once but
keeps its room on both hosts, and the moves that only lacked a slot start on the last inventory. That is as safe as before, apart from the inventory's age, which is at most
doubled. Reuse by age alone was rejected: on a small platform it would save nothing and lose freshness, so it is also limited to one move for each 100 VMs.

With one move at a time, a profile had 74% of the time in the reader, 20% in the clusters' decisions and 2% in the journal. No part of the reader was above 17%, so tuning it
was the wrong lever. The count showed more: 247 inventories for 13,255 moves is 54 moves each, where 180 are allowed. The return of a host's change frees no slot, so no move
started, and that ended the reuse. The loop now awaits the next return instead, and reads about 80 inventories. Alternating runs at a load of 40 to 60 took 8.3 and 8.7 ms for each move before,
and 2.9 to 3.0 ms in three runs after. At a load of up to 80, they took 9.6 and 5.6 ms.
The floor is the journal's sync. Getting near it needs an inventory of changes, which the driver's fixed arguments do not offer.

## Finding a program that outlives `apply`

| Option | Verdict |
|---|---|
| A process id in the journal | A kill between the start and the write loses it |
| A marker in the environment | It needs the environment of every process, and a daemon such as ssh's control master inherits it |
| `flock` around the program | It shows that the program runs, but gives no timeout and no process group |
| `timeout` around the program | Chosen. Its command line names the action for exactly as long as the program runs, even after an `exec`. It enforces the timeout without `apply`, and its own process group keeps Ctrl-C from aborting a migration |

The program's output goes to an unlinked file, because a pipe would kill it at its first write after `apply` has died.

## Failed is not unknown

A killed program says nothing about a task that vSphere still runs. So a timeout, a signal and ssh's status 255 leave the outcome unknown: the VM keeps its room on both hosts, and
a further plan gets a pinned copy of it on the target. That cost whole nights their status: 69 of the first 200 seeded nights ended with `part`. A driver may now state that it lists all running
migrations, and `apply` waits 15 s beyond the timeout for an abort to show. With such a driver in half of the nights, 34 end so. The two changes were not measured apart.

## When to disable a host

Disabling a host at its first move would keep new VMs off it. But a night that is killed and never continued would leave many occupied hosts disabled, and the next one would read
them as in maintenance. So a host is disabled only once it is empty, and a VM that arrives earlier costs a further plan. This was decided without a measurement.

## The order under a window

A plan that fills its window has the longest moves of all hosts first ([plan-in-time.md](plan-in-time.md)). That is the plan most likely to be cut short, and it then frees
almost nothing. The order only makes the moves of a step equally long, and `apply` awaits no step, so `StartOrder` gives the free slots to one host after another.

The table has single runs through the command driver, on a simulated estate of four clusters with `--max-total-parallel-moves 4`, at a load above 60. Each share of the time
refers to the host's own cluster.

| Plan | Order | Freed hosts | Empty at 50%, 80% and 90% | Seconds of the clusters |
|---|---|---|---|---|
| `--window 30m`, which it fills | The file's | 33 | 0, 9, 9 | 25, 45, 60, 49 |
| The same | By hosts | 33 | 15, 27, 28 | 28, 43, 67, 49 |
| `--window 3h`, which has room | The file's | 54 | 24, 44, 48 | 28, 63, 66, 139 |
| The same | By hosts | 54 | 24, 44, 48 | 28, 62, 66, 137 |

Two clusters took 12% longer, because their last host uses only two of the four slots. If the estimates are exact, that can cost the last host. Sorting within groups of hosts in
the planner was not built: each group lengthens the steps, so the window would hold fewer hosts.

Without a limit on the total, the order by hosts is a trade-off. In an event simulation with the estimate's own constants, one cluster's plan of 713 s for a window of 720 s took
740 s in the file's order and 811 s by hosts. At 450 s they had freed 0 and 11 of 25 hosts, and at the window's end 24 and 22. Six other plans ended within their windows in both orders.

## Keeping the steps

The order by hosts overran far more than that suggested. `TimedExecution` runs the real dispatcher in simulated time. At exactly the estimated speeds, only 11 of 22 plans ended as `all`. With
`--max-total-parallel-moves 4`, a plan of 1,225 s did not fit into 1,800 s, because the moves of one host after another leave slots idle.

If each host runs its moves in the order of the steps, a move shares its links only with moves of its own step. By induction, it then starts and ends no later than planned. With a limit on the total, no move
may also overtake a waiting one of an earlier step. `StepGate` enforces that while the open steps fit into the window with less slack than the longest possible move. With more slack, any move may start, since the steps
still fit after it. Once the steps are 20 s late, the order by hosts returns.

The table has the plans of the estates of seeds 21 and 22, for `--window 10m`, for 12 minutes with `--tolerate-failures 1`, and for 30 minutes with four moves at once. No further plan was allowed.

| Complete plans of 22, and freed hosts, if copies take | The estimate | 10% longer | 40% longer |
|---|---|---|---|
| By hosts, as before | 11, 211 | 10, 203 | 3, 119 |
| The gate for every plan | 22, 241 | 10, 203 | 3, 114 |
| The gate unless the order by hosts is faster (kept) | 22, 241 | 12, 217 | 5, 120 |

We expected the gate alone to do. But where the order by hosts is faster than the steps, the gate gives that lead away: with copies 10% slower, one plan freed 0 hosts instead of 12. So `StartOrderSimulation` runs the
order by hosts once, and the gate stays open if it takes at most 95% of the estimate. That case rests on the simulation, and not on the induction. With copies 40% slower, four plans free one or two hosts fewer than before.
The estimate still omits the relocations of stopped VMs and the time to power a host on.

## Affinity groups

A further plan would join a group whose member has failed, but only if the window, `--max-moves` and the solver allow one. So `apply` does it by itself.

The first design gave each move of the queue a rollback. It knew only its own plan, and each rollback ran once. A move that completed after its partner had returned left the group split, and so did
a move and a return that both timed out. The further plan then pinned the members on two hosts, which refused the whole cluster. For a time, the seeded nights were made to accept those splits.

`AffinityRepair` instead derives its moves from each inventory: a group of which a move has started, which is split and has no open move, is joined on the host of one member. No sequence of
failures, plans and restarts is a special case, and the rollbacks are gone.

| Question | Decision |
|---|---|
| Return the others, or repeat the unknown move? | Neither. Until 0.8.0 it returned them, and repeated the move as a last resort. See [apply-evidence.md](apply-evidence.md) |
| A member still migrates when all else is done | Wait, for 15 minutes at most, since every night must end. Returning the others first would be wrong whenever the move succeeds |
| Neither host has the headroom | Use it, and plan again |
| No move can join the group | The further plan pins its members and omits the group, so the rest of the cluster goes on |

## An inventory is no input

The reader refuses a cluster whose rules no plan can meet, such as a spread group with a member on a failed host. That stopped `apply` exactly when the platform was in trouble.
Narrowing the other members' allowed hosts in the reader would also have served `solve`, but restarts ignore spread groups and obey allowed hosts, so its bounds would have been false.
An inventory is now read as an *observation*, which skips those checks. Only a further plan, whose bound nobody relies on, gets the narrower hosts.

That skipped two checks, and left the others: a booted host that was still disabled refused the inventory which was to confirm its boot. Enabling the host without an inventory was rejected, because after a kill nothing shows that the
options name the right platform. An observation now builds its instance only on demand, so no check of the search can refuse it.

## The goals of the approved plan

The status was "the current plan has no problems", and a further plan is complete by construction once it has dropped whatever failed. Three bugs had that cause. `PlanGoals` compares the last inventory with the approved plan instead.

| Question | Decision |
|---|---|
| Each approved move, or the goals? | The goals. With moves, a further plan that empties another host could never give `all` |
| Every violated rule, or those of the input? | Those of the input, and the groups of moved VMs. A tenant who overloads an untouched host has not undone the plan |
| A VM that failed twice, although the goals are reached? | `all`. With `part`, the next `apply` would find nothing to do and report `all`, which looks like the old bug |
| A disconnected source | An unmet goal of its own, because the reader gives its VMs no load and a platform may omit them |
| The limit on further moves | Twice the approved moves over all plans. The approved number alone would leave nothing for a VM that arrives on an emptied host. A repair that returns a VM refunds its move. The factor was not tuned |

A night in which new VMs need a host that the plan powers off now ends with `part`.

## The age of an inventory

The inventory's timeout is 15 minutes by default, which is no bound on a pause. A fixed 10 s would stop every large cloud. The limit is therefore 10 s or twice the last read, and a late inventory is read again. A slow platform pays one further read at the start.
The thread that calls the driver checks the age again, because a journal sync can stall after the decision.

## What the seeded nights found

The simulated platform executes whatever it is told, and records each broken rule with code of its own. The hand-written scenarios found none of these.

| Seed | Defect | Fix |
|---|---|---|
| 85, 152 | A disable that had timed out without effect was followed by an enable | The inventory resolves an unknown change first |
| 129 | A group's member hung on a host in maintenance, to which its partner could not return | Such a member is tried again once no migration of it shows |
| 83 | The pinned copy of a hung VM needed a fifth domain for its spread group, so no plan could repair that group | The copy drops its spread groups if they contradict the rules |
| 193 | After a failed enable, the host was disabled a second time | A host counts as disabled until an enable completes |

Threads interleaved differently in each run, so a seed did not fix its faults: 83 and 193 had passed before they failed. The nights now run in one thread on the platform's clock (`LockstepScheduler`). After the last fix, the seeds 0 to 199 and the unused 1,000 to 1,199 passed.

With `AffinityRepair`, the checker again accepts no violated rule. The unused seeds 7,000 to 7,419 passed at a load of 45 to 80 on 32 cores. So did 60 nights in which a third of the moves
failed or hung, and three times as many VMs had an affinity group.

On four libvirt daemons with running guests, three nights reached their plans, two of them across a `kill -9` during two migrations. In two, one migration failed by itself, because the
daemons of one machine share their range of ports, and a further plan completed it.

## What stays open

- A VM can arrive between an inventory and the call that follows it. Only the platform can refuse that move.
- A further plan treats a VM that cannot move as pinned, which exempts it from restarts. The check before a power-off does not, so with `--tolerate-failures 1` a host may stay on.
