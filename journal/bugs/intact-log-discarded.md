# A master discarded its intact log

Found by a model that tested disk faults, which also suspected the case of a transient error.

## How it showed

The leader A lost its disk while it readmitted C. C's log had the new configuration, and B's did not. B moved its log to `raft-damaged-*`, so two
masters were empty and all three waited for an operator.

## Cause

Only C could be elected, and Ratis refuses any vote for a candidate outside the voter's configuration. Discarding the log was the way around that.
It applied only at a start: if B kept running, it refused C for good.

Separately, any error while loading the log counted as damage, also a lack of file descriptors.

## Fix

B keeps its log and votes, as Raft prescribes. If the candidate's log is newer, `RaftNode.delegateVote` passes its request to Ratis under B's own id.
Ratis checks the term, the log and the absence of a leader, and stores a vote for B. The reply goes to C.

That alone did not pass the test with a restart. Ratis starts a master whose log ends in its own joint configuration without an election timer, so C never asked.
`RaftNode.enableElections` starts the timer with an empty heartbeat in the current term, which appends and commits nothing.

A log that cannot be opened, as opposed to one with wrong content, is replaced only after a minute of failures. Only probes of the last 500 ms count as
evidence that the others can restore it.

### Argument

1. *One vote per term.* B first reserves the term T in its guard, which from then on blocks B's own vote requests up to T and any second reservation. It
   then checks that its term is below T. A request of its own in T would have raised the term before it passed the guard, so none has left. If B stands in T
   afterwards, it gets no vote. Ratis refuses every other candidate in T, also after a restart, and B's next candidacy is in a later term.
2. *The elected log is complete.* The guard's and Ratis's comparisons of the logs are unchanged.
3. *The quorums are unchanged.* A candidate needs a majority of its own configuration. The argument for exclusions uses only that, and not a voter's refusal.
   An emptied B cast the same vote before. Under its joint configuration C needs the votes of both A and B.

| Rejected | Why |
|---|---|
| Discard only when both others have their bounds | A crash just afterwards leaves two empty masters again |
| Store the discarded log's last entry | The log would still be gone, and a running B would still refuse |

## Tests

`ReadmissionTest.leadersDiskIsLostDuringAReadmission`, `RecoveryGuardTest.reservedVoteEndsOwnCandidacyInItsTerm` and `LogFaultTest.transientErrorDiscardsNoLog`.

## Cost

A master whose log has wrong permissions is restored a minute later than before.
