# Short runs beside an open night

## Problem

An open night fills every slot with tasks of up to 40 s. Preemption started after 2 s, and only for an owner whose share was at least one
slot. With more waiting runs than slots every share is below one, so nothing was preempted exactly when most runs waited.

## Options

| Option | Result |
|---|---|
| Preempt sooner by the ratio of the weights | Tried before ([many-runs.md](many-runs.md)): more discarded work at no gain. On 8 slots an open night also keeps a weight of 0.7 for minutes |
| Run the short task in an extra slot | Not built. It discards nothing, but a worker's heap is sized for its slots |
| Reserve slots for new runs | Not built. They would idle on a cluster with one run |
| **After 100 ms, take slots from an owner of eight times the size** | Chosen. Size is the stalled work plus the present job, so the rule has no scale, and ordinary nights do not preempt each other |

Victims are the youngest attempts, so a stream of short runs discards the same restarted task again and again, which costs little. The open
night always keeps its share, rounded up, and so still advances.

## Measurements

The simulated leader of `OverloadSimulationTest`, 16 workers, an open night with a budget of 40 s. Seconds for short runs that arrive within 10 s.

| Short runs | Without the rule: p50, p99 | With it | No open night |
|---|---|---|---|
| 40 | 0.3, 6.3 | 0.3, 0.5 | 0.3, 0.4 |
| 400 | 0.6, 0.9 | 0.4, 0.5 | 0.3, 0.4 |
| 4,000 | 40.2, 78.0 | 39.4, 77.2 | 36.6, 72.4 |

The gain depends on where in the open night's round the runs arrive: its last tasks are short, and free their slots anyway.

## An early deadline behind a backlog

Behind 396 queued nights on 4 slots, a night of 14 VMs with a deadline of 30 s was never searched. Three rules each ignored its deadline,
and any one of them could hold it:

| Rule | Change |
|---|---|
| The 68 admitted runs filled the limit on new runs | The limit counts only runs whose deadlines are not later. Equal deadlines arrive in order, so a burst is still limited |
| Among owners without a slot, the earliest job came first, so it waited for 68 jobs | The earliest deadline comes first. Pure deadline order would let four stalled runs keep four slots, so eight times the stalled work is added |
| With more owners than slots nobody is above its share, so nothing was preempted | The next owner takes one slot from an owner with eight times as long to its deadline |

The night now ends after 1.0 s behind 323 queued runs (one run, three masters on a busy machine). The three changes were not measured one
by one. A night with a late deadline still waits behind the backlog; that needs shares for teams.

## Nearly equal deadlines

Strict deadline order serves a burst of nights with one time limit first come, first served: an early night keeps its slot for all its rounds,
and a night of one round waits for it. The median of 200 nights on 26 slots rose from 9.7 s to 16.8 s, although the median night's work had not grown.

A queueing model replayed the rounds of 34 of these nights as 200 submissions in 10 s on 26 slots (mean of six seeds). It has no weights,
preemption or admission limit and no night above 1,000 VMs, so only its ratios count.

| Order among owners with equal load | p50 s | p90 s | Mean s |
|---|---|---|---|
| The oldest job (0.7.0) | 3.8 | 39.5 | 11.4 |
| The earliest deadline | 10.1 | 37.9 | 13.9 |
| **The same, but deadlines within twice the time to the earliest are equal** | 3.8 | 41.3 | 11.5 |
| The earliest deadline plus eight times the run's total work. Not built: a job does not carry that work | 0.6 | 39.7 | 10.0 |

With the chosen rule, a run still passes every run that has more than twice as long to its deadline.

On a real cluster of 4 slots, those 34 nights had a median of 5.7 s with 0.7.0, 8.8 s with strict deadline order and 5.3 s with the chosen rule
(one run each, on a busy machine).
