# A large pool moved most of its VMs for its last hosts

Found by a model that ran pools of 10,000 to 100,000 VMs on 200 workers.

## How it showed

A pool of 100,000 VMs ended at 93,047 moves, where one more host took 19,075. Nine rounds for the moves had taken 220 s. A run that was cancelled or fetched during its search for hosts usually moved 70% to 95% of its VMs.
Since [needless-moves.md](../needless-moves.md), such runs have exit status 5.

## Cause

Every search with few moves started from the current placement, and could fail to reach the incumbent's host count. The plan was then the incumbent, which only an annealer on blocks of 1,300 VMs improved.

## Fix

[Exchanges that stay feasible](../move-exchanges.md) lower the incumbent's own moves, in the first round for the moves, in later ones, and in the command if there was none.
They gain nothing where three or more resources are tight and a host has few VMs.

## Tests

`ExchangeSearchTest.firstPassHasFewMovesOnFullHostsWithoutAnyAuction` and `runWithoutARoundForItsMovesHasFewOnFullHosts`.
