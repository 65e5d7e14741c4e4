# Reading a damaged backup file

**Problem.** A file of 0.8.0 is a sequence of records with their lengths, and one SHA-256 hash of all. Packs have hashes of their own, but runs and the summary have none.
One flipped bit lost all runs, although the manual promised the intact ones.

**Options.**

| Option | Verdict |
|---|---|
| A new format with a random marker before each record | Needs a second reader for the files that exist, and that reader needs a way to find a record without a marker anyway |
| Try each single flipped bit against the hash | One hash of the file for each bit outside the packs. It does nothing for a bad sector |
| A CRC-32C as the last field of each record | Chosen. It takes 5 bytes for each record, one reader serves both kinds of file, and 0.8.0 ignores the field |

**Finding the next record.** A record starts with its length, a tag and the length of its content, and the two lengths must agree. After a damaged record the reader tries each
later offset, and accepts the first one that passes this test and its checksum. Nested messages often pass the first test, so it is never enough alone.

**Files without checksums.** A hash that differs from the computed one in few bits is itself the damage, and proves every record intact. Otherwise:

- A pack is checked by its hashes.
- A run must have no unknown field, as many rounds as its header says, and only blob ids that its packs hold. Its metadata and close reason must parse, since one malformed run would fail every listing.
- The summary's clock is dropped, since a flipped high bit would age all runs. Their ages then start at the restore.

A flip inside a run's id, team, labels, times or limits passes these checks. It affects only that run, and the command warns of it.

**Evidence.** `DamagedBackupTest` flips every bit of a file of three runs, and zeroes and truncates it at every offset, with and without checksums.

**Cost.** Each of the two passes of a restore reads the file twice, once for the hash.
