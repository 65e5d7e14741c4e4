# Time series

## Problem

Hourly demands needed one resource, one capacity column and one option for each hour, and each appeared in the summary, the report and
`migrations.csv`. VMs times resources were limited to 1,000,000. With 48 samples, plans had far more moves than their bound.

All numbers are single runs with 4 workers on a shared 32-core machine at a load of 20 to 60. The large input is
`bench/generate --suite samples --vms 10000 --samples 48`, seed 1: 548 current hosts, a volume bound of 438, and 734 by the VMs' peaks.
The constants below were tuned on that one file.

## Representation

A sample is a dimension whose `Resource` has the name, capacity and policy of its resource, and a header of its own. So the search, the
bounds, the order of the moves, the overcommit rule and both checkers cover every sample without a new rule. Only output for readers joins them.

The alternative was to solve a projection on a few samples, and to add those that the result violates. It was not built. On the large input, 7
samples are within 2% of the greatest total, and the quietest has 74% of it, so a tight host can be full at any time of the day. It would also
have needed projected certificates for count trees and host types.

## Where the time went

The guess was that the search for hosts suffers most. It does not: 0.7.0 reaches 439 hosts in round 1. The moves were the fault.
One repair of the current placement on 439 hosts, whose bound is 1,691 moves:

| Annealer | Work units | Moves | Seconds |
|---|---|---|---|
| As before | 3e9 | 4,691 | 9.4 |
| Binding dimensions first | 3e9 | 4,088 | 11.4 |
| The same | 2e9 | 4,325 | 7.7 |
| With weights × 0.1 | 2e9 | 4,289 | 7.1 |
| With temperature × 0.4 instead | 2e9 | 3,554 | 7.4 |
| With weights × 0.1 and temperature × 0.4 | 2e9 | 3,012 | 6.1 |
| With weights × 0.1 and temperature × 0.2 (chosen) | 2e9 | 2,831 | 6.0 |
| With weights × 0.1 and temperature × 0.1 | 2e9 | 2,792 | 6.1 |
| The same with weights growing by 0.03, not 0.08 | 2e9 | 2,813 | 6.2 |
| That one, with all dimensions scored | 2e9 | 3,991 | 5.1 |

So the projection happens for each exchange: `BindingDimensions` scores the dimensions in the order of their tightness, and drops an exchange
once its partial score is too high to be drawn. With 1,000 VMs, all variants gave 171 to 175 moves, so the temperature may depend on the number
of VMs rather than on the samples. It changes only from 21 dimensions on, which leaves ordinary inputs as they were.

The same scoring in `OverloadSearch` gave 447, 439, 439 and 439 hosts for 0.5, 1, 2 and 4 billion work units, against 451, 440, 439 and 439, and
810 hosts either way with 200 samples. It was dropped.

`DimensionSelector` drops dominated dimensions exactly in both local searches. Its gain was not measured: among thousands of noisy VMs, hardly a
sample dominates another. The LP and the trees keep all dimensions.

## Results

| Input | Version | Hosts | Bound | Moves | Moves on 447 hosts |
|---|---|---|---|---|---|
| Large, 60 s | 0.7.0, one resource for each sample | 439 | 438 | 4,536 | 2,192 |
| | With host types, likewise | 439 | 438 | 4,369 | 2,444 |
| | With the changes above | 439 | 438 | 2,580 | 1,694 |
| An estate of 2,400 VMs on 122 mixed hosts, 24 samples, with licences and anti-affinity but no racks | Before the changes to the annealer | 68 | 68 | 808 | |
| | After | 68 | 68 | 809 | |

Half of 0.7.0's moves on equal hosts was missed: the plan has 57%. The search spends 20 s on the last host, and leaves the moves 14 s.

20,000 VMs with 100 samples of two resources are read and get 725 hosts for a bound of 705 in 120 s, but the search for few moves is then cut short,
with exit status 5. `resume --deadline 180s` ends with an executable plan of 8,854 moves, for a bound of 8,628. Many samples still cost far more than one at that size.
