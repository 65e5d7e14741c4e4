# Spread groups in a plan that ends early

A plan meets its spread groups only at its end, and its dependencies ignore them. `apply` checked a move against where the other members *would* end. If a member's departure then failed, or the window ended, two replicas stayed in one
failure domain, with a warning.

| Option | Verdict |
|---|---|
| Dependencies in the plan | Not built. Two members that swap domains have no valid order, so the planner would need further moves, and the stored plans would not gain |
| Await the departure in `apply` (`SpreadOrder`) | Kept. It prevents every violation that is not part of a cycle. A departure that awaits the arrival, directly or through the dependencies, is not awaited |
| Move one member afterwards (`SpreadRepair`) | Kept, for the cycles. Alone it fails when the source is in maintenance and no other host suits |
| Leave the repair to a further plan | That was the former state. There is none after the window, after Ctrl-C, at `--max-replans` or without moves left |
| Begin no cycle that the window cannot hold | Kept. It looks one move ahead |

The order is not kept while the steps just fit into the window, because `StepGate` then has to follow them. That was decided without a measurement: the two rules would await each other.

## Measurement

`TimedExecution` ran 14 plans of 12 hosts in three domains, at exactly the estimated speeds on links of 1 Gbit/s. About two thirds of the VMs were in groups of three, so most moves were part of a cycle. The plans take 35 minutes on average.

| Window, against the estimate | Neither | Repair | Repair and order | Both, and the look ahead |
|---|---|---|---|---|
| Equal: complete plans, and their seconds | 14, 29,192 | 14, 29,192 | 14, 29,204 | 14, 29,204 |
| 20,000 s longer: the same | 14, 33,534 | 14, 33,534 | 14, 33,926 | 14, 33,926 |
| 100 s shorter: plans that end with a violation, and the longest overrun | 4, 163 s | 0, 836 s | 0, 809 s | 0, 704 s |
| 300 s shorter | 5, 334 s | 0, 904 s | 0, 1,009 s | 0, 904 s |
| 800 s shorter | 11, 161 s | 0, 1,376 s | 0, 1,251 s | 0, 1,251 s |

We feared that the waits would cost complete plans. With a window that holds the estimate they cost none, and about 1% of the time. With one that is 300 s too short, two plans that had ended in time by luck no longer did.
The real cost is the repair: it overruns a window that is too short by one or two moves, which take up to ten minutes each here. It may also exceed `--max-moves`. Affinity groups have the same exception, since a violated rule lasts until the next night.

A swap stays violated if its second move keeps failing and no host can take either member. No order avoids that, short of refusing every swap.
