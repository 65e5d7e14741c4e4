# A torn last write of the log prevented a restart

Found by a model that tested the store under power loss.

## How it showed

After a crash in the middle of a write, the master said `Cannot load the log`. A single master never started again. Of three, one was restored from
the others, but two or three with torn logs waited for each other.

## Cause

Ratis ignores a partial entry only at the end of the file. It preallocates each segment with zeros, so a partial entry is followed by zeros and fails its checksum.

## Fix

`LogStorage.prepareLog` runs before Ratis loads the log, and truncates the open segment if its tail is what an interrupted write can leave: no intact
entry follows, or one follows behind a sector of zeros. Any other invalid byte is damage, as before.

Damage to the last entry looks the same. With three masters the truncated log is then an old disk, which every start allows for. A single master needs
to know its last acknowledged entry, and `applied` lagged by up to 500 ms. It is now written before an entry takes effect, and never lowered. That also
fixes two suspected losses:

- The loss of the last entries within those 500 ms went unnoticed, and their packs were collected.
- A refused start had already let Ratis elect itself, truncate the damaged file and append to it. The check now precedes the load.

Ratis also fsyncs no directory. The master now does so before it acknowledges an entry in a new segment, a vote or a snapshot.

| Rejected | Why |
|---|---|
| Ratis's `WARN_AND_RETURN` | It drops everything after any damage, also on all three masters at once |
| Discard a torn log | After a power loss all three may be torn |

## Tests

`LogFaultTest`: `mastersRestartAfterATornWriteOnEachOfThem`, `singleMasterRefusesTheLossOfItsLastAcknowledgedEntry` and
`damageBeforeIntactEntriesIsNoTornWrite`. `FileSyncTest` records the fsyncs, also that of a received snapshot. No real power loss was tested.

## Cost

A single master makes one more fsync per log entry, three in all for a commit instead of two. Concurrent commits share them. At the first start after an
upgrade `applied` is still that of the earlier release, so damage to the very last entry may then be taken for a torn write.
