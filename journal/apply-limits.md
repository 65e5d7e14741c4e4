# What `apply` cannot know or prevent

Each remaining known issue of `apply` was tried again. This page has what was gained, and why the rest stays.

## An action that a kill has lost

The journal gets an action's start before the driver is called, so a kill between the two left its outcome unknown, as did a failure after the kill. A file for each action now says "not sent" from before the journal's sync until the
driver's shell deletes it, directly before the program runs. The shell then writes a failure to the same file. Both are evidence, also without `running-migrations.csv`.

| Option | Verdict |
|---|---|
| A file that says "sent" | Its absence proves nothing for a journal of 0.8.0 |
| Delete the file in Java | The start of the process, and on OpenStack up to 30 s of waiting, would remain in the gap |
| Sync the deletion | Rejected. A stalled sync would lie between the check of the inventory's age and the action |
| Name the boot in the file | Kept. After a power loss, or on another machine, the file proves nothing |

Three of 90 seeded nights then exceeded the limit on parallel moves. The simulated driver throws at the start of a failing action, so its file appeared while the action still ran. The simulation now withholds the file until the end, as it does the return.

What remains is an action that has reached the platform and whose program was ended too, by its timeout or with its machine. A slow power-off and a lost one then give equal inventories ([apply-evidence.md](apply-evidence.md)), so only time can decide.
A disabling and a power-on are now repeated or undone after 15 minutes, because a second one has no further effect. A late first one can still leave a host disabled, but harms no VM.

For a move, time cannot decide, since a second migration or the partners' return may be wrong. We considered the program's own exit status after the timeout's SIGTERM as evidence of an abort. But a program of 0.8.0 may exit with 1 there while its task still runs.
A driver that lists its migrations has no such gap.

## The lock

The lock in `ROUNDPACK_HOME` failed in plain use: the nightly service has its own home, and an operator runs `apply` by hand on the same machine.

| Option | Verdict |
|---|---|
| `/tmp` or `/run/lock` | The service has a private `/tmp`, and may not write to `/run/lock` |
| A port, or an abstract socket | Ports collide, and Java has no abstract sockets |
| One byte of a file in `/dev/shm` | Kept. One empty file serves all platforms, so nothing accumulates. Any local user can hold it, which only keeps `apply` from starting |
| A lock on the platform | The command driver has no such call, and a new one would break the existing programs. Nova and Placement have no lease that ends with its holder |

So two machines that share no directory still cannot see each other. One program that serves two platforms through its environment now needs two paths, such as two wrappers, to run twice at once.

## Credentials

Storing no output at all would close the leak, but an unattended night would lose its only diagnosis, and standard error usually goes to a log with more readers than the output directory. So the marked credentials and those of the environment are replaced.
Nothing tells any other password from a word.

## Without a fix

- **A VM that arrives between an inventory and the call.** Only a platform can check and move in one step. Nova does, by its claim in Placement. Disabling the target first would refuse the move itself.
- **A killed `apply` that is never continued.** A host has to be disabled before its power-off, and no process is left to undo that. Another directory's `apply` cannot tell that disabling from an operator's. `run-night` continues every such night.
- **The boot of a host in the window.** No input has that time, which ranges from seconds to a quarter of an hour. A constant in the estimate would refuse plans that fit, and still fail for a slower host. Starting the window after the boots would overrun the
  operator's limit. The boots start first, the other moves run meanwhile, and a move that no longer fits is skipped and reported, as after a slow copy.
