# From a placement to a plan

**Problem.** The search minimizes hosts and knows no names. Planners also need few moves, by the same deadline.

**Where the move search runs.** As a second objective inside the rounds it would make the ledger and the verifier depend
on a quantity that is never proven. It runs once in the client instead, on the final placement. `verify` therefore checks
placement.csv by itself and compares its host count with the ledger's.

**Deadline.** The budget is 10 ms of work per item, and a third of the remaining time at most, so equal runs give equal
plans unless the deadline is near. A budget is not a time limit on an overloaded machine, so the search also has a timeout,
after which the plan only maps the incumbent's hosts onto the current ones.

**Balancing a first plan.** The search leaves many hosts exactly full, and a 1% drift overloads them. Moves in the second
run, out of 1,000 VMs (`bench/migrations`, 2 workers):

| Night | First plan as found | First plan balanced |
|---|---|---|
| materna_medium_0 | 53 | 56 |
| materna_medium_1 | 71 | 62 |
| bitbrains_medium_0 | 15 | 2 |
| bitbrains_medium_1 | 23 | 0 |
| bitbrains_small_0 | 57 | 5 |
| bitbrains_small_1 | 69 | 59 |

Balancing is always on. In a cold JVM on a loaded machine it takes 0.1, 0.3 and 1.4 s at 100, 1,000 and 10,000 VMs. It
gets no reserve from the deadline, so it never costs search time.

**The target of 5% is missed on 13 of the 30 trace nights** (docs/planning.md). All six `materna_small` nights move 51 to
130 VMs. On `roadef_a2_4` the optimum falls from 46 to 45 hosts and 515 move, as many as from scratch. Most of these runs
end well before the budget does, so a larger budget alone would not help.

**Report.** It is rendered in Java from an escaping template, with no script, so a name has no path to become code and
the page can be mailed or printed. VM names sit in collapsed elements that the browser's Find opens, which replaces a
search box. It takes 0.11, 0.17 and 0.26 s cold, for 9, 29 and 238 kB, at the same sizes. The first screenshot showed two
faults that the tests had not: totals with ten decimal places, and no resource marked as binding whenever prices proved
the bound, because "binding" was relative to the host count. It is now relative to the greatest single requirement.
