# Only evidence ends an action

Four methods of `apply` judged an action whose end nobody had seen, and three took "the inventory does not show it" for "it is not running". A model that reviewed the design hid the running actions of the
seeded nights, and 15 of 21 failed, mostly by a repeated move.

`Attempt.findEvidence` is now the only judge. An action has ended if the inventory shows its effect, if the driver reports a failure, or if the driver lists all migrations and this one is absent. Otherwise it stays unknown,
also across restarts. It is then neither repeated nor reversed, and no repair or further plan moves its affinity group.

| Option | Verdict |
|---|---|
| A timer after which the action counts as lost, as in 0.8.0 | Wrong for every platform that is slower than the timer. It remains only as the time for which the effect is awaited |
| A driver's statement that it lists all changes of hosts | Not built. Neither Nova nor a program can know that a host is shutting down |
| Never repeat an `enable` | Rejected. The host would be out of service for good, and a second enable has no further effect. The next `apply` repeats it |
| Never repeat a `power-off` | Built first. A tester then showed that one exit status 255 left a host disabled for all later nights. It is now repeated if the host is still up an hour later, which is a timer again. That is harmless on an empty and disabled host, whereas enabling it could lose VMs |
| Let unknown moves keep their slots | Rejected. With one move at a time, one timeout would block the cluster in every later `apply`. They keep them only while their effect is awaited |

## What cannot be had

Two tests of release 0.8.0's development differ only in what a hidden move does after `apply` has ended: in one it completes, and in the other it is aborted. The partner's right host differs, and all inventories are equal.
The same holds for a power-off that is slow and one that was lost. Each pair has one passing test and one in `KnownApplyIssueTest`. We guessed that moving the members one after another would pass both. It only selects the other one.

## Cost

A kill between the journal's sync and the call leaves a host's change unknown, and the night ends with `part`. On OpenStack that interval held the 30 s of waiting for the scheduler, so the wait moved into the disabling.
For the same reason a power-on writes its reason to Nova before the boot, so that the booted host shows without the process that started it.
A command driver without `running-migrations.csv` no longer gets its timed-out moves undone or repeated.
