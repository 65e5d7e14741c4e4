# Memory of workers and of conflict groups

## Conflict groups

A 12 MB input, 20,000 VMs in 100 pairs each, needed 9 GB. The suspect was the conflict matrix, but that has one bit per
pair of types, at most 50 MB, and gives the kernels their constant-time test. A profile showed the cause: the solver and the
verifier each built one bitset per *group*, 2.5 KB for each of a million pairs, and three more places kept a boxed map entry
per membership.

`ConflictGroups` now holds one sorted index per instance, from which the matrix rows, the placement check and the largest
group are computed. Groups of 128 or more items still use a bitset. Adjacency lists in place of the matrix were not built:
one group of 20,000 VMs would need 1.6 GB.

`solve --workers 2 --deadline 30s`, single runs on a machine with a load of 20 to 50 on 32 cores. Memory is the command's peak
resident size with a default heap of 31 GB, so it includes garbage.

| Groups per VM, group size | Before | After |
|---|---|---|
| 100, 2 | No search by the deadline; 26.5 s, 8.9 GB | Optimal; 16.5 s, 2.3 GB |
| 100, 50 | Optimal; 23.0 s, 2.4 GB | Optimal; 12.9 s, 2.1 GB |
| 160, 2 | Not measured | Optimal; 16.5 s, 3.1 GB. It also runs with `-Xmx1g` |
| 50, 2 | Not measured | Optimal; 10.3 s, 1.5 GB |

More than half of the command's remaining processor time reads the CSV file and numbers the group names.

The solver and the verifier now share the code that derives conflicts from groups. It is tested against a pairwise
comparison, and the standalone checker has its own.

## A worker that runs out of heap

The worker caught a task's `OutOfMemoryError` and reported it. But the error strikes any thread, and the worker then often
stayed alive without a session. `-XX:+ExitOnOutOfMemoryError` covers all threads. It loses the report, so the master sees only a
lost worker, and such a run could have restarted the workers until its deadline. The driver now counts a round in which no task
completed and a worker was lost as failed, and stops after ten. The local pool sees the exit status, and doubles the heap.

## A log that changed on resume

Resuming a proven run sometimes wrote to `logs/roundpack.log`. The command ended while the warm-up thread was still making its
loopback call, and gRPC logged the rejected tasks after the transport's shutdown: in at least 3 of 45 resumes, three at a time
on a loaded machine, and in none of 25 pinned to two cores. The log now ends before the transport does: 0 of 45.
