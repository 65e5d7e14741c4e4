# A failed or interrupted truncation left files that Ratis did not expect

A model that tested the store found two of the cases by reading, and the model that fixed them the other two. They were shown in one process only.

## Cause

Ratis replaces uncommitted entries in three steps: it deletes the later segments, truncates one, and renames it. It ignores an I/O error in any of them.

## How it showed

| Fault | Effect | Fix |
|---|---|---|
| A crash or an error before a closed segment is renamed | Ratis loads the file, but later derives another name from its content. Each further truncation of it stopped the follower, and it was unreadable once it had left the cache | A load completes the renaming |
| An error before an append | None: Ratis stops before it writes the entry, and the master reloads its log. This was also run on real processes | None |
| The same, directly after the snapshot's last entry | The new, empty segment made its predecessor look obsolete, so an intact log failed to load | A load first deletes such a segment |
| An error before a snapshot is installed | The follower acknowledged the snapshot, and kept the conflicting entries on its disk | It refuses the snapshot, and reloads its log |

## Argument

1. A segment is renamed only if nothing but zeros follows its intact entries. Ratis loads exactly those under either name, so the log is the same. A gap behind it still fails the load, which restores the name.
2. A deleted segment holds no entry, and Ratis would delete it in the same load.
3. Ratis lowers its flush index below the truncated entry only after all three steps. That index can also be lower because an earlier write has failed. A model that read the fix found this case, so the follower checks for such a failure too. No other request of a leader runs meanwhile.
4. The refusal only withholds a reply, and a reload equals a crash and a restart.

## Tests

`LogTruncationTest`.

## Cost

A load reads a closed segment once more if it is the last one.
