# Subset exchanges and size-dependent costs for few moves

**Problem.** The search of [migration-search.md](migration-search.md) moved 22% fewer VMs than 0.1.0 in the simulated weeks, and the target is a third. Most moves are
on nights whose host count is within one of the LP value. Four times the work gave a repair about 10% fewer moves, and the phase had no time to spare.

Figures are moved VMs from single tasks with 1 s of work, on nights of `bench/migration-week` (seed 1) and four trace-derived ones. Another seed changes a total
by about 2%, and by 8% where repairs fail: a failed repair counts as the incumbent's moves.

## Designs

On 22 nights:

| Design, by itself | Improvement from the incumbent | Repair (failures) | Kept |
|---|---|---|---|
| Before | 7,340 | 8,537 (7), and 7,853 (6) with another seed | |
| LP prices as an extra resource, after 0.2 s of column generation, adaptive weight | 8,106 | 8,463 (7) | No |
| The same with a fixed weight | 7,682 | 8,633 (7) | No |
| Cycles over three hosts that return a VM, with the third host found in the index | 7,587 | | No |
| Exchange any two of up to 64 subsets per host, found in a bitmap index | 6,602 | 9,372 (9) | Yes |
| Subsets, with fewer of the old steps | 6,600 | 8,768 (8) | Yes |
| Subsets and cycles | 6,771 | 8,941 (8) | No |

The prices were expected to win, as in [lp-rounding.md](lp-rounding.md). They rescued no failed repair, and their LP takes a fifth of the task.
Subsets alone make a repair fail no less often, but where it succeeds it is better: 2,015 against 2,327 on eleven such nights. Using them only after the first feasible state gave 2,299.

The parameters of the subset step are flat: tolerance, 32 or 64 levels, temperature and weight growth gave 4,400 to 4,600 on the eleven worst nights. So the
limit was the order in which VMs settle. With equal costs the small VMs return first, and then nothing can make room for a large one. Improvement on those eleven nights:

| Change, each on top of the last kept one | Total | Kept |
|---|---|---|
| Before | 5,093 | |
| Subsets | 4,456 to 4,543 | Yes |
| Higher weights, and a shorter division of two hosts that may accept a worse result | 4,307 | Yes |
| Cost proportional to size at first, and equal at the end | 4,035 | |
| The exponent of the size falls from 1 to 0.4 | 3,984 | Yes |
| From 2 to 0.3 | 4,064 | No |
| A cost that grows while a VM is displaced | 4,113 | No |
| Temperature from 0.5 to 0.15, not from 0.3 | 3,951 | Yes |

That schedule destroys a good plan: after a repair (2,015) it gives 1,958, and milder ones give 1,916 with an exponent of 0.4 and 1,917 with none. They win on different fleets,
so each task draws one. In the repair, an exponent of 0.5 with faster weights gives 1,981 for 2,015. With the final code, repairs fail on 4 of the 22 nights.

A work unit now takes about 12% longer, so a round has 1 ms per VM and at most 6 s, not 1.2 ms and 7 s. With the old budget the phase took a median of 5.25 s.

The losing designs are in the commit "Record the prototypes with LP prices, cycles and adaptive costs" (b1f26b5).

## Result

| Measure | Before | Now |
|---|---|---|
| The 65 nights with equal hosts (0.1.0: 11,915). 18 nights with the same demands were used for tuning | 9,264 | 8,185 |
| Plans of the 70 that need temporary hosts, and the most | 21, 13 | 16, 9 |
| Not used for tuning: one night on each of eight other shapes, other seeds, equal incumbents, the whole phase on 8 slots | 1,727 | 1,602 |
| A repair of 0.45 s on four nights of 10,000 and 20,000 VMs | 18,882 | 13,999 |
| Median time of the phase at 1,000 VMs on 8 workers | 5.1 s, on a busier machine | 4.0 s with 17 of 32 cores busy; 6 of 63 nights above 5 s, at most 5.6 s |
| The same at 10,000 VMs, one run | 26 s | 22 s |

**The target of a third is still missed: the weeks have 31% fewer moved VMs.** `database-replicas` keeps 3,171 of them. Nights with under 130 moves gain less, and `services-spread` went from 129 to 136.

**The target of 5% on 27 of the 30 trace-derived nights is missed too: 19 meet it, as before.** Replayed from the stored incumbents, the phase moves 1,145 VMs against 1,118;
the difference is one night, which gave 187 and 234 in two runs and 204 before. The target allows three nights above 50 moves. Two have proven bounds of 53 and 58,
and three more have 46, 47 and 49, with plans of 81, 72 and 126 before this change. The bound counts one move for an overload that usually takes a swap. On two of these nights the
repair ends within three moves of the same count with every design above and with four times the work. That is evidence, not proof, that no search reaches the target from these current placements.
