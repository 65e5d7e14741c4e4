# A replaced master is a lost disk

**Problem.** [Comparing addresses](member-addresses.md) kept a replaced master from those that knew of the replacement. A model then let [one of them forget it](bugs/empty-master-adopts-replaced-list.md), and got two majorities.
Each earlier fix had asked which addresses a master believes. None had asked whether its witnesses are still members. [replication.md](../docs/design/replication.md#replaced-masters) has the invariant that came of this.

## What cannot be had

B starts empty and hears only from C, whose log excludes A. Either A is down and C is current, or C was replaced while it was paused, and A and C's successor are cut off. B's disk and options, C's memory and all messages are the same.
So either no master can be replaced during an exclusion, or B must wait for A. The first is the remedy for a cluster without a leader, so B waits.

If B has an image of its block device from before the replacement, it cannot even tell that it has to wait. That is two old disks at once. It is caught only if A answers.

A model later tried again to fix the two cases that remain. In each, the masters that form the second majority have exactly the disks, options and messages of a history in which they must start:

| Known issue | The history that it equals | A fix would give up |
|---|---|---|
| B starts from an image beside the replaced C, and A is unreachable | B and C lose power during A's exclusion, at the time of the image | Every restart during an exclusion, which is its purpose |
| `--trust-disk` on B replaces A and C. Both return, and B is empty and has their `--cluster` | B loses its disk while all three are stopped, and nothing was replaced | The recovery from one lost disk |

The replacement wrote only to B's disk, which has lost it, and to the new masters, whose addresses the others do not know. Refusing to replace two masters moves the problem, since `cluster restore` leaves the same two directories.
Only the new masters could tell them, by calling every former address for ever. A partition defeats that, the returned masters can elect a leader before the call, and a former address may belong to anything by then. It was not built.

## Options

| Option | Verdict |
|---|---|
| An empty master refuses a list that contradicts its `--cluster` | Leaves the outdated `--cluster`. Kept in a milder form, since otherwise the master waits with the wrong addresses until it restarts |
| No start without the third master while it answers with other addresses | Costs almost nothing and passes both scripts, but not a partition. Kept for images |
| An empty master waits for both others | The first proposal. It misses copies, and masters with intact disks that return to an outdated `--cluster` |
| Also accept two empty masters beside one whose log has an exclusion | Needs no operator, but both lost masters then keep one view, and later capture an empty third |
| Commit each move as a version of the list | Tells only those that hear the new list, so the wait is needed anyway |
| Never return to an address that a member has left | Blocks the correction of a typo, and a move to a former machine |
| Count a member as lost after its address has changed | A rename of all three, or a typo in two addresses, then needs `--trust-disk` |
| **Wait for both others, and record the directory of each member** | Chosen. A directory has no aliases, and keeps its id in a move. A wrong record only counts one more lost disk |

The first version compared only the ids, and let no copy start without the excluded master. Five existing tests failed: two old disks at unchanged addresses no longer caught up from the current one, and two moved directories did not start.
So the address has to differ too, and two copies start together. They then failed if they stopped when only one had caught up, so a directory also records its witnesses.

A record counts only against an older log. Otherwise an old disk would accuse every master that was replaced since it was copied. A copy also presents the id of its original, or a move of all directories to new disks could block a restart.

## One address for two processes

After a change in the DNS, the replaced master gets no calls, but its own still arrive. As a leader it keeps the successor from catching up, while that one can already vote. The ids tell the two apart: each master works only with the directory that last answered its probe.
One gap remains, found by reading: a request that was admitted just before the switch can take effect just after it.

A name can also [lead back](bugs/name-leads-back-to-replaced-master.md) to the replaced master. These options were examined by reading, and only the last was built:

| Option | Verdict |
|---|---|
| The replaced master recovers again when a probe reply names its successor | Misses one that was paused or cut off all that time |
| It does so only for a caller with a newer log, as in the rule for superseded directories | The lagging master, with which it would lose a commit, has no newer log |
| A master ignores the ids of its predecessors | Wrong at the second switch, when each is the other's predecessor |
| **It recovers again whenever a confirmed directory has last reached another one** | Chosen. An outdated record costs one reload. Copies send none, or five masters would not survive a lost master beside an old copy |

The first version sent the record once, in the first probe. That was both [too seldom](bugs/caller-forgets-the-successor.md) and [too early](bugs/outdated-record-stops-a-serving-master.md). Now the caller's refusal gives the safety, and the receiver's recovery only ends that refusal.
These options were examined by reading:

| Option | Verdict |
|---|---|
| The receiver acts on every probe | A replaced master, which nobody reaches, could make a serving one recover |
| It acts only for a caller with which it works | Two masters that have each missed the other's replacement refuse each other for ever. So it compares the id that last answered |
| A caller without a log forgets the record | It would then work with a replaced master that has kept its bounds |
| A caller sends the record only once it has bounds | It may need a fence for them, and the receiver ignores its request. So a log suffices too |

## Cost

- While one of three masters is excluded and does not answer, an empty master or a single copy no longer starts with the remaining one alone. That takes a restart of the remaining one with `--trust-disk`.
  A `chown` of the directory makes it a copy too. A damaged log is restored as before.
- Two masters that restart without a silent third wait for its first probe to fail, at most 2 s after their start. They do not start while it answers with other addresses.
- A new directory takes part only once its witnesses have probed it, so a link that is cut in one direction can delay it.
- The file `member`, the probe replies and the Raft requests have more fields, which 0.8.0 ignores. An empty master of 0.8.0 still has the fault.
- With `--trust-disk`, two masters can be replaced at once. If both return, an empty third with their `--cluster` joins them. Only deleting their directories prevents that.
