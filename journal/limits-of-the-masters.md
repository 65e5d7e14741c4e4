# Known issues of the masters that no fix removes

A model went through the open issues of the masters, to fix each or show why it cannot be fixed. Four already had their argument:

| Issue | Argument |
|---|---|
| A first master that is restored from before the growth leads alone | [restored-first-master.md](restored-first-master.md) |
| One of three is lost, and another restarts before the exclusion | [master-exclusion.md](master-exclusion.md#what-cannot-be-had) |
| One of three is lost while another is excluded | [master-exclusion.md](master-exclusion.md#two-live-masters) |
| The idle time before an upgrade from 0.3.0 ages no run | [upgrade-of-a-single-master-lowers-ages.md](bugs/upgrade-of-a-single-master-lowers-ages.md) |

## A restart of three masters without the third

One more idea was examined: a mark of a clean stop, or the inode and change time by which a directory recognizes a copy. An image of the block device has both, so neither shows that a disk is current.
A power loss on all three is the same case as the second row. Only a counter outside the disk would help, and machines have none in common.

## Time that one machine has measured

A suspension of 40 days, and a hardware clock that jumps by 40 days during a short one, give one machine the same wall clock, uptime and monotonic clock. The same holds across a reboot.
So one rule must serve both. Deleting a run cannot be undone, so that time ages no run, and `--retention` is late. A run that has ended can be resumed, so the time counts for deadlines, and a jump shortens or ends open runs.

## Deletions beyond the last 50,000

An exact record of all deleted ids grows without a limit, in every snapshot. The harm of forgetting one was that `resume` recreated the run, and [that is refused](bugs/deleted-id-is-forgotten.md).
What remains is the wording: such a run is reported as unknown, and not as deleted.

## A copy of a running master's directory

We expected that a mix of files could pass as a backup and lack commits. It cannot: the copy of `applied` or `committed` is no older than the start of the copy, the log must reach that entry without a gap, and
each pack of that state is checked. `RunningCopyTest` mixes the files of two times in 240 ways, and each was refused or had all earlier commits. The manual said "usually refused", and now states this.

## Certificates, metrics and the audit log

| Property | Why it stays |
|---|---|
| Certificates do not expire and name no host, and the authority has every role | [identities.md](identities.md) |
| Workers and clients learn of a revocation only from their own file | A revoked master is the one that they would have to ask. The masters now [share theirs](bugs/missed-master-accepts-revoked.md) |
| A worker sees the demands of all teams | It cannot pack VMs without them, and teams share the workers. Workers for single teams would be a new feature |
| `--metrics` has no authentication | It is off by default, has no VM names, and listens where the operator says. Authentication would be a new option |
| A change can take effect although its call is logged as `CANCELLED` or `UNAVAILABLE` | A leader that loses its term cannot know whether the next one commits its last entry. The line still names the caller and the run |
