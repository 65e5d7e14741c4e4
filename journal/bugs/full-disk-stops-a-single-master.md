# A single master on a full disk refused `fetch`, `list` and `delete`

Found by a model that tested the fix of [the torn log write](torn-log-write.md). Release 0.3.0 did not have it.

## How it showed

Another program took the last block of the file system. At the next log entry, a deletion or the periodic clock record, the master became `failed`.

## Cause

That fix writes `applied` before each entry takes effect, and each write created a new file. The log itself is preallocated.

## Fix

The record is padded to a constant 66 bytes and overwritten in place. It lies within one sector, which a disk writes atomically. Only the first write
creates a file; it happens at a start, which needs 16 MiB anyway. Earlier releases ignore the padding field.

## Test

`DataDirectoryTest.appliedEntryIsOverwrittenInPlaceAfterTheFirstWrite`, and the original case on a full tmpfs.

## Cost

None: it saves one fsync per entry. A copy-on-write file system needs space for any write, also to the log.
