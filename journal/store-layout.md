# Store layout

## Problem

A round may add 250 ms at 400 workers, with three masters. The store was designed before the engine, so it had to allow
for one blob per task: 1,600 small blobs in a round. Every one of them must be durable before the commit.

## One file per blob, or packs

Measured on a virtual ext4 disk, where an atomic write (fsync of the file and of its directory) takes about 2.5 ms.

| 1,600 blobs of 1 kB | Median |
|---|---|
| One atomic file per blob | 3,926 ms |
| One atomic file of the same 1.6 MB: the limit for this disk | 5.9 ms |
| One pack with its index, plus the commit's log entry | 15.1 ms |

Packs won. A commit needs two ordered atomic writes, about 8.5 ms, so it is within a factor of two of the limit; with
four blobs it is at the limit (8 ms). The engine later chose to write a few blobs per round, and a commit on three separate
machines took 35-50 ms, so the remaining cost per blob was left alone.

The price is that collection and repair work on whole packs: an unnamed blob stays if it shares a pack with a named one.
Only 8 bytes of each blob id stay in memory, instead of the index entry's 40.

Nothing is deduplicated across epochs or runs. That removes the race between a deduplicated upload and the collector: a
pack's name carries the epoch that pins it, and deleting a run is deleting a directory.

## Fencing in a directory

The first sketch had an epoch file beside one file per round. Reading the epoch and linking the round are then two steps,
and a driver that pauses between them commits after its successor has started. File locks would close the gap, but a paused
holder would block the successor. Epochs and commits therefore share one numbered sequence, and one `link` call tests both
the epoch and the parent. The contract test starts a successor at exactly that point.

## What goes into the Raft log

| Option | Why not, or why |
|---|---|
| The blobs | Not built. Every byte would be written twice, and heartbeats would queue behind megabytes |
| The list of blob ids | Not built. Up to 51 kB per round would stay in every master's memory and snapshot until the run is deleted |
| Pack names, with the id list as one more blob | Chosen. It costs one more replicated write per round, and a snapshot of 12,287 entries has 2.6 MB |
