# Verifying the bound on moves, and a second reading of the plan's checks

The verifier of the move certificates (de612f6) was written from docs/design/move-bound.md and the schema, without reading the
search. The argument had no hole. The page did not cover a host count above the item count (K copies of v(new) overflow for
"any number of hosts"), unavailable hosts, rounded demands, or the parser's limit of 100 nested messages.

## Decisions

| Question | Chosen | Rejected, without measurement |
|---|---|---|
| Whose bound is published | The verifier's. The solver's value is replaced | Comparing the two. It needs the same arithmetic in the solver's result path, and a fallback that replaces the value anyway |
| The verdict | Its own field, `migrations_proof_check`. The hosts' claims come first in one budget | One verdict. The moves' claims had at least 50 times the estimate of the hosts' on the nights below, so proved host counts would have shown `owed` |
| A false certificate | The path of a false host bound: the plan is written with the bounds that need no search, and the run fails | Dropping it silently, which hides a defect |
| Rounded demands | The certificates are ignored | Proving them again on lowered demands. Not tried |
| Which certificates `solve` proves | All that are stored | Only those of the published rows. The check runs while the plan is still being decoded |

## The cost of a claim

A certificate records no effort, so the estimate is a constant for each claim and item. The first guess was 10 µs. These
are nights of 1,000 VMs with `--workers 2 --deadline 30s`, one run each, on a machine with a load of 30 to 40 on 32 cores,
and with a solver that was still being tuned. The time is `proof_check_seconds`, so it includes the job's launch and warm-up.

| Night | Claims | Nodes | Wall time | Worker time per claim and item |
|---|---|---|---|---|
| enterprise-rules, steady | 43 | 3,991 | 0.8 s | 36 µs |
| services-spread, steady | 55 | 6,467 | 1.2 s | 43 µs |
| cloud-overhead, steady | 147 | 3,909 | 1.2 s | 17 µs |
| services-spread, first | 90 | 28,400 | 1.2 s | 27 µs |
| enterprise-rules, first | 128 | 18,832 | 0.8 s | 12 µs |
| dedicated-overhead, first | 375 | 180,557 | 3.8 s | 20 µs |
| cloud-overhead, first | 720 | 126,636 | 3.4 s | 9 µs |

The constant is now 15 µs, between the two largest checks. It was not measured at other sizes. Five more nights searched for
most of the deadline and left the proof owed. `verify --full` proved all twelve, at 50 to 120 ms of CPU for each claim in the command's own
JVM, which has no optimizing compiler.

## The second reading

`verify` compared `unplanned.csv` with the output of the code that wrote it. It now checks the documented rules, and so does
`solve`. That found no defect in the writer. Of 31 edits of one result with hosts of every state, `verify` rejected all and
`check_run.py` accepted 22: wrong actions in both files, targets without storage, a repeated or missing host, and false counts.
It now accepts one, a missing `bound_caveat`. Both replays took a host of a cluster without a plan for a new host, so a VM
could have waited on it.
