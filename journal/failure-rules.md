# Spread groups and a tolerated failure in the model

**Problem.** Anti-affinity separated hosts but not racks, so the best plans for an estate of 122 hosts violated 18 rack rules. Host failures were only reported: a plan that
absorbed 61 of 89 failures ended with exit status 0, and `--spare-hosts` wasted the room that the headroom already has.

**Design.** Both rules live on host indexes, beside an unchanged instance. A placement carries one restart host for each item, and all checkers read that witness.

## Options

These were decided by argument, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Where the domains go | Into the host types; onto host indexes | Indexes. Types would multiply by the racks (3 generations in 6 racks give 18, and a region has hundreds of racks), identical hosts would leave the fast path, and a rule across hosts is no property of a pattern anyway. The price is that the pattern LP sees a spread group only as a conflict group |
| How a restart is checked | The verifier repeats the search, as for `absorbed_failures`; a witness | A witness. The repeated search has a work limit, so it can be undecided, and it freezes its order for all stored runs. The witness is one integer per item, because an item fails only with its own host |
| An empty restart host | Forbid it; count it | Count it. One VM needs two hosts, and a VM that fits a standby host's restart capacity need not fit its usable capacity, so an optimum can need one |
| Spares as restart hosts | Yes; no | No. A spare is chosen after the search, and the bound would depend on which one |
| An added host among identical ones | Counts 1; makes all existing hosts count | The latter. It has a domain of its own, so a plan could otherwise save a host by inventing one |
| The steps of the moves | Keep the spread groups; only the end | Only the end. Two members cannot swap their racks otherwise, and a violated group could block its own repair |
| Stopped VMs' storage in a restart | Ignore it; put it into the search; leave the restarts their room when the stopped VMs get their targets | The last, which is safe whatever the search does. The migration phase then prefers restarts that relocate no stopped VM |
| A running member outside the placement | Restrict the other members' hosts; refuse | Refuse. A restriction also binds restarts, so it would prove a false bound |
| A group in two clusters | Apply it within each; refuse if they share a domain | Refuse. Unlike anti-affinity, it does not hold across clusters by itself |

## What the tests found

- The audit of `unplanned.csv` on random witnesses found that the cache of hosts without room for a stopped VM was keyed by its groups, but not by its spread groups. One
  member without a target then denied a target to VMs of no group.
- The certificates refer to a relaxation that the solver and the verifier first derived with the same code, so one defect would have proved a false bound in both. The
  verifier and `check_run.py` now take it as a witness. A test forges random relaxations, and enumerates each one that the audit accepts.
- An enumeration of 750 random clusters of up to 6 VMs and 5 hosts, solved through the command, found no unsafe plan, false bound or false refusal. The first search
  missed the optimum of one of them, and 8% of its plans had more moves than the minimum.
- **Wrong guess.** With stopped VMs on 25 hosts, the restarts changed no exit status in six pairs of runs, so it seemed safe to ignore their storage in the search. But of 280
  small clusters with little storage, 11 then ended with status 9 or 10 although their placements alone overfilled no host. The gate of the migration phase now ranks such a
  plan as overfilled, and repairs it within the storage that is left, if need be on one more host. That leaves 2 of the 11, both with status 9.
