# Backup, restore and the identity of a data directory

## Problem

Up to 0.7.0 a restore meant copying one master's directory to all three. The result kept the cluster id, so only a comparison of histories could tell it from the
original. Four faults followed: a master of the copy counted as the second holder of an acknowledged run; the copy took over while the only current master was down, and the message then
advised moving that master's directory away; workers fenced a restored run for 25 epochs; and a run that was newer than the backup was called deleted.

## The backup

| Option | Verdict |
|---|---|
| Hard links to a master's files | It needs a shell on that machine, a follower can lack packs, and the format is that of Ratis |
| The client's `fetch` of every run | It has no tombstones, deadlines or single point in time |
| One stream from the leader: the catalog at one index, and the packs that it names | Chosen. Packs are immutable, so only a deletion can interfere, and that run becomes a tombstone |

One file can be hashed, created atomically and made private by one mode. A stopped master's directory is converted to the same records, so one check of completeness
serves both. Refusing every incomplete backup would lose all runs for one missing pack, as after a full disk, so `--allow-incomplete` restores the intact prefix of each run.

## The restore

Restoring on each master would need an id that three commands agree on. A hash of the backup gives two restores the same id, which is the old fault. So one master is restored, and the others start empty.
This needed no new rule: the snapshot has term 2 and index 1, which `RecoveryGuard` already accepts as the start of a cluster beside two empty masters. Keeping the original's term would have
widened that exception to as many entries as the term is high. Run numbers contain the term, so the runs are renumbered.

## Identity

| Option | Verdict |
|---|---|
| A member id in the directory | Chosen. It ends copies of one directory. It is the id in the Raft configuration, so a master that is added later gets the next unused one, and an address can change |
| A random id for each directory | Every copy has it too, and an empty disk would need a change of the members before it may catch up |
| Only the member id | Copies of all three directories still take over: the masters that answer see the same files as after the return of an old disk |
| Refuse a quorum of copies | A move to other disks, or a recursive `chown`, would stop the cluster |
| A new cluster id for a quorum of copies | A member that lags during the change would be locked out |
| Record the term in which a quorum of copies starts | Chosen. A false alarm costs only this: a disk from before that term needs both other masters to catch up |

The inode alone does not show a copy, since a file system reuses inodes. Java 17 cannot read the creation time, so the change time of a file that is never written stands in.

The first version required an *entry* of that term from a peer, and counted an empty peer as too old. `LogFaultTest` showed that two members then wait forever once one has replaced its log. An empty peer is now
no evidence, and the peer's current term counts, which also covers one that has received only a part of the log.

## What was not deleted

The plan was to delete `TermHistory`, `TermRecorder` and `LogHistories`. They stay, because a guarantee would go with them: clusters that 0.7.0 has restored share their ids with the
originals and must open in place, and so do copies of all directories. The fork term protects a master that is behind; only the histories separate two that have both advanced. What did go: the calls `PutPack` and `ListKnownRuns`,
two fields of the protocol, and the cases for peers without a cluster id. All new fields are additions, so 0.7.0 runs beside this release without code for it.

## Epochs

A jump of the epochs at a restore would not help on the way back from a trial cluster to the original. The workers' fence only saves slots, since the log fences commits. So an epoch now fences only while its session lasts.

## Other leads

| Lead | Finding |
|---|---|
| Two votes in one term (RATIS-2761) | Confirmed by `DoubleVoteTest`. Granting a vote ends the own candidacy, so no second leader was derived. Taking the election's lock from outside would deadlock, since a vote waits for that thread. The guard now reserves one vote per term |
| A diverged master counts as a holder of packs | Confirmed by `RestoredCopyTest.divergedMasterDoesNotCountAsAHolderOfPacks`, and fixed |
| The repair of a header on a full disk | A disk that reports no space was handled. A write that failed otherwise marked the intact pack as damaged, which is fixed |
| Uploads across a failover | No fault found by reading: a new leader fences the epoch or raises the floor of run numbers before it removes a pack, and the log then rejects the command that names it |
