# Moves on hosts of several types

## Problem

The migration phase assumed interchangeable hosts. With real sizes and restrictions, three things change. A set of K hosts may
have no feasible placement although another has. A pattern fits only some hosts. And the plan on the fewest hosts may need a host that does not
exist, which 0.7.0 priced at ten moves and delivered with exit status 7.

All figures are from `bench/generate` with seeds 7 and 8, on a machine with a load of 50 to 80 on 32 cores. Comparisons therefore replay the phase
from a stored incumbent with fixed work. Each is one run unless it says otherwise.

## One table of hosts

`HostTable` gives each host's type, capacities and `keep_on`, and the host count of a placement. Identical hosts are one type.
A restriction is tested where a conflict already was, so no step has a second code path. A host that is kept on is a *required* host,
which pins and branchings already were. The bound gained one knapsack node for each type, and a limit on the copies of the new host's value.

The first version drew one more random number and broke ties differently on identical hosts. On 14 nights it had 3,883 moves against 3,814 of 0.7.0, with
one night cut off by its deadline, which shows nothing either way. Restoring the draws, the ties and the charged work was cheaper than the statistics: `migrations.csv` is now byte for byte that
of 0.7.0 on the 4 nights that were compared and end after the opening. A fifth, with a second round, has 266 moves and a bound of 264, against 267 and 263.

## Which hosts the repair keeps

| Option | Moves of the client's short search, 28 nights | Hosts |
|---|---|---|
| The incumbent's count of each type, and within a type the hosts that are the most expensive to empty | 18,252 | 5,229 |
| **First any types whose total capacity suffices, then the above, with half the work each** | 15,665 | 5,236 |

The first always has a feasible placement, but where all hosts differ it is the incumbent's set, which ignores the current VMs. The second is not certain, so it cannot
stand alone. The hosts differ where a plan on more hosts was delivered to be executable. The relaxation needs no such rule, since it prices every host.

## The scale of the prices

The smoothed dual has one variable for each dimension that raises all item prices by their shares of a host, and the host price by one host. With shares of
the largest host, the opening's estimate was often far below the counting bound (191 against 243, and -318 on 2,000 VMs).

| Shares of | Moves after the opening, 16 nights of 1,000 VMs | Bounds |
|---|---|---|
| The largest host | 4,647 | 2,942 |
| **The mean host**, two seeds | 4,300 and 4,311 | 2,886 and 2,948 |
| The mean host / 1.4 | 4,400 | 2,884 |
| The mean host, and the pricer skips barred items before it seeks their partners | 4,318 | 2,937 |

The last was expected to help with labels, and did not.

## Executable plans

A plan has an *obstacle*: none, an overfilled host, or a missing host. It ranks after the limit on moves and before the host count. A higher price
for a temporary host could not do this, since any number of moves is worth less than a host. Plans of earlier releases have no obstacle recorded,
so their results select the same plan as before.

The hard case was 5,000 VMs with 12 resources on 962 hosts that all differ. The incumbent had 793 hosts, and at first only 91 of its 4,003 moves fitted.

| Step | Fewest hosts of an executable plan | Moves |
|---|---|---|
| Repairs on more hosts, and the current placement | 962 | 0 |
| The order tries every VM on every host before it takes a missing one | 962 | 0 |
| `DirectEvacuation`: only moves that fit at once | 955 | 115 |
| `PlanExtension`: further stages, in which VMs wait on the hosts emptied so far | 793, but rejected by the verifier | 4,093 |
| **The same, with each VM in at most one stage** | 875 after four rounds | 1,317 |

The wrong guess was that the sampled order gave up too early. Even a repair that emptied one host with 9 moves was a cycle. The full scan stays, since it is what
shows that, but it first took 45 s, and now tests a VM that had no room only on hosts that a VM has left since.
Direct moves alone are cheap (0.01 to 0.35 s of work on five other nights) and end 8% to 16% above the incumbent, so they are a start and a safe result for a short deadline.
The free stages took 74 s of work, and moved some VMs three times or more. `MigrationReplay` allows two moves, a rule that the manual does not list and that the replay in
the module's own test lacked, so only a whole run showed it. A VM that has moved is now pinned, which also keeps its host on, and 108 s of work reach 875 hosts.
A whole run of 170 s on 4 workers reached 812 hosts with 3,427 moves, which the verifier accepts; it ended with status 5, since the phase was incomplete.
Allowing more moves in the verifier would gain the other 19 hosts on this night, and much time. That decision is open.

On 412 random fleets of 9 items for which direct moves reach a placement, the first version missed one. The search is a heuristic, so status 7 is no proof.

## Searching the moves themselves

An independent generator with a breadth-first search over single moves found small, full clusters that ended with status 7 although a plan existed: 3 of 750. Every
search so far selected a placement and then ordered its moves. On such clusters only a few placements can be reached, and they are not those with the fewest moves.
`MoveSearch` is a best-first search whose steps are valid moves. A state's priority is its moves plus three times its violations.

| Option | Executable, of 300 full clusters with 4 to 9 hosts in which two VMs must leave their hosts | Worker-seconds |
|---|---|---|
| Without it | 177 | 318 |
| 0.05 s of work on top of each executable search | 182 | 304 |
| **Half of that search's budget** | 182 | 241 |

The worker-seconds are from one run each on a busy machine, and show only that it costs little. Work on top was rejected because the client's short search would spend it on each of
thousands of clusters after its timeout. Of the 109 clusters that still lack a host, the breadth-first search proved 104 to have no plan and did not decide 5. The gaps of the
executable plans did not change. The limit of 100 items was estimated from the cost of one expansion, and not measured.

## Stopped VMs and `--max-moves`

A placement was offered only with its exchanges for storage, and two special cases had failed to mend that. Now both plans are offered and the obstacle ranks them.
Under a limit that clusters share, the state also keeps the *alternatives*, which rank lower but have fewer moves, and the site swaps its choice into the table.
One plan for each host count stays the invariant of results. Making the storage a capacity of every search was rejected: the bound ignores stopped VMs, and a plan
with a relocation must remain available.

## Results

With 4 workers and 60 s, before the change of scale:

| Nights | Executable | Moves | Bounds |
|---|---|---|---|
| 24 mixed, 1,000 VMs | 24 | 6,314 | 5,874 |
| 6 mixed, 2,000 and 3,000 VMs, all cut off by the deadline | 6 | 4,132 | 2,431 |
| 4 with hosts that all differ, 1,000 VMs | 4 | 1,066 | 953 |
| The estate on its peaks with licences, 4 clusters | 3; the fourth is proven to lack a host | 143 | 142 |

One of the six delivered 635 hosts where the incumbent's 626 had no executable plan yet. Above 2,500 items the bound is the counting bound.
