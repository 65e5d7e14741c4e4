# One immutable result, published by one rename

## Problem

The delivered plan had no authoritative record. `result.pb`, `result.json`, the tables and the ledger each held a part, and a command chose among
them. Files were replaced one by one, with `result.json` deleted first, and a second layer coordinated that across the directories of several clusters.
Each fault got a special case, and some stayed open: two lost files changed a plan, and `status` and the totals ranked stop reasons differently.

A `resume` of 20 clusters was killed within 40 ms of its first change to a `result.json`, and the directory was then copied with `cp -r` or `tar`.
With 0.7.0, 8 of 10 copies failed `verify`. With this design none of 10 did.

## The record

A result is one `ResultRecord`: its round and manifest, the hash of `instance.json`, the plans, the rows of `unplanned.csv`, the checked bound and the stop.
Its SHA-256 hash is its id, and it is stored as `store/result-N.pb`. Every file is rendered from it, and a file that already has its content is not written.
So repairing a lost file, applying a new `--max-gap` and writing a first result are one operation, and no code asks whether the files are intact.

`ResultBuilder` derives a record in memory, and `ResultFiles` renders it. A command on several clusters holds the records until all have ended, and then
publishes them together or drops them. That replaced the staged files that each directory used to keep. The totals have no record of their own. They are a
function of the clusters' results, and their id is a hash of the clusters' ids.

Earlier records stay, because a command that executes a plan must be able to name the one that it started with. `result.pb` is a copy of the last one. It was
a documented name, and it makes the loss of either file harmless.

## Publication

| Option | Atomic for a reader | Ordinary tools | Verdict |
|---|---|---|---|
| Replace each file, and `result.json` last (0.7.0) | No. A kill leaves no result | All work | Replaced |
| Commit the record, and render the files after it | No. The next command repairs them, but a script sees the same gap | All work | Not built |
| Render into `results/N/`, and keep each name as a symbolic link through `results/current` | Yes | `tar` or `cp -a` of single files copies a dangling link, `rsync -r` skips them all, and an edit of `next-hosts.csv` changes the immutable directory | Not built |
| Exchange two directories with `renameat2` | Yes | Not on NFS or in Java 17, and the lock and the store would move too | Not built |
| Use such links only during the replacement | Yes | All work, because the names are regular files before and after | Chosen |

`FileTransaction` hard-links the old files into its staging directory, points `current` at them, and turns each name into a link through `current`.
That changes no content. One rename points `current` at the new files. Each link is then replaced by a hard link to its target, which again changes no content.
Recovery is that last step, whichever way `current` points, so it makes no decision and needs no log.

The price is a file system with symbolic links, and more metadata operations. The machine had a load of 45 to 95 on 32 cores, so only counts and CPU times are usable:

| Command | 0.7.0 | This design |
|---|---|---|
| `solve` of one small cluster, fsyncs | 36 | 41, of which the result's run in three parallel groups |
| `solve` of 300 small clusters, user CPU in three runs | 12.0, 13.6, 12.9 s | 13.7, 15.9, 15.9 s |
| The same, wall time | 3.2, 8.0, 5.1 s | 6.0, 10.7, 9.1 s |
| `resume` of them without a change, user CPU | 10.6, 11.7, 12.1 s | 8.3, 8.1, 9.7 s |

The new build also has other changes, so not all of the difference need come from this one. The first version started a thread pool for each transaction, ran
all clusters at once and rendered each twice. It took 9.6, 26.4 and 92.5 s for 1,000 clusters, against 7.1, 11.0 and 51.9 s, under a rising load.

## Results of earlier releases

`LegacyResultImporter` turns whatever an earlier release has left into a record, and the next `resume` or `fetch` publishes it. Leaving an intact old result
untouched would have kept a second way to decide what is current. The import adds fields to `result.json`, and the VMs' sizes to a `migrations.csv` of 0.2.0.

An old run also keeps its release's reading of the input, and the file cannot be read again. Calling every such run unsafe would have failed each night that
is running during an upgrade. Calling none unsafe would have confirmed a plan that ignores a `licence` column. The outcome is therefore `input_outdated` if the run itself shows
that something was dropped. A wrongly guessed header leaves no such trace, and only `verify --input` finds it.

One wrong guess: the placement that a client of 0.2.0 delivered without current hosts seemed to be the round's incumbent, so that `fetch` into a new directory could
repeat it. That client balanced it first, by an algorithm that 0.3.0 replaced, and no cluster ever received the outcome. The code was removed. A new directory
has a result of its own, with another id.

## `--max-gap`

The limit changes only the outcome, yet it had a replicated log of 64 changes, merge rules, an RPC and two open faults. It now belongs to the directory, and a new
directory starts with the submitted value. A user who wants a lower limit elsewhere passes it there.

## The copy of a cluster's rounds

A client paid two to four fsyncs for each round. With 100 ms for each fsync and a deadline of 15 s, it delivered round 42 of 70. With 50 ms it delivered round 87 of 88, and called that `deadline`.

| Option | Verdict |
|---|---|
| Write the result from rounds in memory, and copy them later | Not built. A crash would leave a result without its proof |
| Copy only the last round | Not built. The ledger audit needs every round |
| Write all rounds that have arrived as one pack and one log entry | Chosen. The client is at most two batches, or eight fsyncs, behind |

The search ends early enough for those eight fsyncs. The cutoff waits for a copy in progress, and for the announced end of a detached search, as long as the output still
fits. A timeout during a copy is reported as `detached`. In six runs with 50 to 130 ms for each fsync, the client delivered the cluster's last round each time, after 11.7 to 13.3 s.
The search at 100 ms ends at 11.3 s instead of 12.0 s.
