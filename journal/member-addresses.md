# Addresses that change without a commit

**Problem.** Without a leader, the remedy for a lost master is an empty one, at a new address if need be. `--cluster` sets that address on one master at a time. A model showed two faults:
the lost master returned halfway and formed a second majority, and an address that a removed master once had was ignored.

## Two processes with one member id

| Option | Verdict |
|---|---|
| Commit the address | The remedy is for a cluster without a leader |
| A counter of moves for each member | A corrected typo raises it on one master only, and the masters then never agree |
| Require equal lists of addresses | Stops clusters whose masters reach each other by aliases, and a rolling change from IP addresses to names |
| Compare the `--address` that each member's process reports, for members that have moved | Chosen. An alias yields the same report, and a cluster that never moved a member behaves as before |

Failing the probes is not enough. A replaced master that was only cut off needs no probe to ask for votes, so Raft requests carry the addresses too.

A replacement with the *same* `--address`, through a changed DNS name, is not detected by this. [replaced-masters.md](replaced-masters.md) covers it.

## A former address in `--cluster`

The list `a,b,c` of a cluster that has replaced `c` by `d` is either outdated or a move of `d`. The master cannot tell from its own files: the option may never have been edited in between.
So it asks. The move is applied if `d` is unreachable and `c` answers as that member, or as an empty master. A removed master that still runs is neither.
An empty master counts only while this master has not caught up, since in a running cluster it is more likely meant for `add-master`.

## What the first version missed

A model broke it in two ways. A master with an empty disk has no earlier list, so it saw no move, and two such masters of five formed a second majority with one of the others.
And the report of a silent member was in memory only, so two masters with equal lists could disagree after one had restarted.

| Option | Verdict |
|---|---|
| Conflict whenever both sides have a report, and the reports differ | Masters that restart after the loss have no report |
| An empty master compares all addresses until it has caught up | Afterwards it cooperates with both sides again |
| **A new directory counts every member as moved, for good** | Chosen. Aliases then need the reports to outlast a restart, so they are stored, and equal listed addresses match too |

It costs this: an empty master waits while a silent member has an address in its `--cluster` by which the others have never known it. That looks exactly like a move. A name that now leads to a process with another `--address` is no longer noticed.
