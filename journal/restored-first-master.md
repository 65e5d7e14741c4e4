# A first master that is restored from before the growth

## Problem

A cluster grows from one master. Later that master's whole machine is restored from an image, with its first disk and its first `--cluster`. It leads alone, and [member-changes.md](member-changes.md) judged the loss of
the runs that it accepts to be inherent. That joined two claims: the master cannot know, and so the runs are lost. Only the first is true.

## What cannot be had

Take a client and the master, both in their state from before the growth, and let no other process reach them. They then see exactly what they saw when the cluster had one master, and at that time the submission had to succeed.
So no design refuses it. Anything that is retired at the growth helps only a party that has learned of the retirement. The same holds for an empty disk with the first command line and `--create-cluster`, which makes a new cluster with a new id.

## Options

| Option | Verdict |
|---|---|
| Revoke the master's certificate at the growth | Not built. A client refuses it only once an operator has copied `revoked.txt` to it, and the growth would need the authority's key. Masters may also share a certificate |
| A client refuses a single leader while its own `--cluster` names silent masters | Not built. It blocks a cluster that is restored with one master, and any list with a dead address, both of which the manual allows |
| A worker stops a master whose list is older than its own | Not built. A submission needs no worker, so it only shortens the window, and any worker could stop a single master |
| A single master needs the operator's confirmation after every start | Not built. It ends the unattended restart of the most common set-up |
| The master records the growth in its credentials directory | Not built. It is in the same image, and in a container it may not outlast a restart |
| **Clients record the version of the list, and present it** | Chosen. The master refuses only that call, so a false version harms nobody else. The record is an empty file for each version, so concurrent commands need no lock |
| **The master's own commits contradict the cluster's** | Chosen. It covers every client, and destroys nothing. The runs are not served until an operator restores that directory |
| The cluster imports those runs | Not built. New runs would merge, but the master may also have cancelled, resumed or deleted older ones |

The client checks each probe, and the master checks each call, because a paused client's connection can reach the restored machine before its next probe does. The check applies only to a leader that is the only voter.
Any other one has its witnesses, and may briefly report an older list than a follower.

## Why the runs were lost

`TermHistory` exists to keep two histories of one cluster apart, so the first guess was that it already did here. With a copy of a stopped master, it did in all four variants that were tried: the restored master and the cluster
both wrote in the next term, and the writers differed. An image of the running master showed two faults. `GrownClusterTest` fails without either fix.

1. A single master did not record which entries are committed, since it had no peer to compare them with. If the cluster wrote nothing in the master's new term, nothing contradicted, and the leader replaced its log.
   Its file `applied` has that entry, and is now copied before the log is loaded beside other members.
2. A running single master accepted Raft requests. A leader of a higher term whose entries arrived before its probe replaced the log at once. Such a master now refuses them.

The second fault did not show at first, because both were in the same term, and Ratis follows no second leader there. A third failure of the test was only a status: for up to 20 ms after the master had learned the list, it
reported its old node as a follower.

## What it costs

A restored machine that has led alone waits for the operator even if it has accepted nothing, since its record of the clock is a commit. A client of a cluster whose masters never change looks for one directory when it connects, and writes nothing.
