# Running on 400 cores and 1,000 machines

[figures-0.1.0.md](figures-0.1.0.md) has the figures. This file has the decisions behind them and what they left open.

## Workers do not look for the leader

The first design had workers find the leader and reconnect after a failover. That puts a failure timeout and 1,000 TLS
handshakes on a cold master between the election and the first task. We built a session with every master instead, and
let the job's epoch fence the old leader on each worker. With 400 workers the first task of the new leader started 1.5 s
after the old leader's machine was destroyed, election included. The cost is heartbeats on the followers: 1.5% of the
scheduler's thread at 1,000 machines. The reconnecting design was not built, so it has no figure.

## A fixed proof needs its own benchmark

A solve chooses its prices and its share of heuristics by the worker count, so two cluster sizes do different work.
`bench/proof` runs one pricing tree through the unchanged engine, store and scheduler. The work units of the two runs
differed by 0.01%, so splitting the tree among 190,772 tasks and not 84,405 added nearly no work. The measured runs took
the tree's certificate from a file (`--certificate`), tuned beforehand by the solver's own code.

## 1,000 machines missed 80%

The efficiency was 76.3%, and the worst round's overhead 1.1 s against a goal of 1 s. A simulation with two cores per
machine had predicted 84%. There was budget for one such cluster, so the causes are read from that run and no remedy is
measured.

| Loss | Evidence | What to try |
|---|---|---|
| Waits, 10% | 0.4-2.0 s per round, against 0.3 s on 400 cores. Two slots on one core make the smallest task last 260 ms. The last waves ask for about 7,700 tasks/s, and the scheduler handles about 10,000. | One slot per core. Send several messages per wake-up of the transport. |
| Slower tasks, 9% | 3% on 400 cores, where eight slots share one compiler. | Machines with more than one core. |
| Plan and merge, 4.4% | Up to 0.95 s for 20,000 tasks and 140,000 open subtrees. | Limit the tasks per round, not per slot. |

Using one configuration for both the efficiency goal (1,000 machines) and the overhead goal (2,000 workers) was a mistake:
the second slot doubled the tasks per round and added no capacity.

## More workers did not shorten the nights

The first measurement of time to optimal was flat or worse. `new_class3` took 26-214 s on one worker, 84-92 s on 32
(always until round 13) and was open after 69 s on 128. `measured-bind5-k05` closed in 1 of 12 runs. The equal round
numbers showed that the schedule of rounds, not their width, closed these nights. The solver then gave its parallel tasks
different starts and pooled their samples: `new_class3` fell to 8 s on 128 workers, and `measured-bind5-k05` closed in 10
of 15 runs.

Rounds of heuristics still use half of their slot time. Each has one task per slot, and the slowest takes nearly twice the
mean. stragglers.md shows what two tasks per slot would gain under faults.
