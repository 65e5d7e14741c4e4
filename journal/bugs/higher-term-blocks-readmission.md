# A master with a higher term was never readmitted

Found by a model that tested disk faults. The lost appender was a suspicion from reading.

## How it showed

A follower was killed just after it had stored the next term as a candidate. After its restart it stayed `recovering`, and the leader repeated a readmission
that failed. When the leader died, the other two elected nobody. A flipped bit in `raft-meta` did the same.

## Cause

The guard fails the calls of a leader below its term, so the leader never learned that term. A reply would not have helped: Ratis ignores the term of
a master that is not yet a member. A master that took such a term as its bound refused votes in the same way, and a candidate raised its term by one per election.

A second endless wait: Ratis drops the appender of a master that is being readmitted if that appender throws.

## Fix

`LeaderWatchdog` makes the leader a follower in any higher term that a probe reports, and `RaftTransport` does the same for a candidate. The watchdog also
ends a term in which a member, or a master that is being readmitted, has had no running appender for 5 s. The next leader starts with new appenders.

### Argument

Each of these only raises the term of one master, through the code by which Ratis handles a reply with a higher term. Raft is safe under any such
reply. The guard's bounds are unchanged, and probes of another cluster's master carry no term. Only a master with bounds reports its term as verified.

A timeout on the whole readmission was rejected: a follower with a hung disk would then cause one failover after another.

## Tests

`ReadmissionTest`: `masterWithATermAboveTheLeadersIsReadmitted`, `highTermOfTheExcludedMasterPreventsNoElection` and `readmissionEndsAlthoughItsAppenderFails`.

## Cost

One election when such a master returns.
