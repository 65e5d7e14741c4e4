# Restarting beside a master that cannot load its log

## Problem

A starting master of three needs the term and the last entry of both others. Ratis writes while it loads a log, so a master with a full disk reported neither. A reserve file of 4 MiB covers
the first such start. If another program takes that space too, a restart of all masters found no leader.

## Options

| Option | Verdict |
|---|---|
| A second reserve, or one that is released in steps | Not built. The program that fills the disk takes each step |
| Load a copy of the log on another file system | Not built. That node would vote and acknowledge on storage that the next start does not read |
| Count the master as an empty disk | Unsafe. It may be the only one with a commit, if a second disk is old |
| **Read the term and the last entry from the files** | Chosen. The load already reads both, to check Ratis |

## Why it is safe

The bounds have to cover what the starting master may have forgotten. If its own disk is old, the other two are intact, and their files hold every term and entry that they have stored. The full master has no Ratis server, so its
files do not change. It withdraws the report before it loads the log. It never votes, and the new leader excludes it.

The first design sent only the two numbers. `RestoredCopyTest` showed what that would lose: a loaded log also contradicts a directory from a copy of the cluster. The report therefore has the last records of the `TermHistory` too, built
from the snapshot, the segments and the file `committed`. It confirms no origin and no fork term, so the other two must still agree with each other.

## What remains

If the full master has the newest log, the other two wait for it, as they must. Masters of 0.8.0 neither send nor use the report. A single master with a full disk can commit nothing.
