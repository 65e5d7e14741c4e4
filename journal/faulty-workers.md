# Who may give a verdict on a proof

## Problem

A mock worker closed the main tree's root without a search, reported a second of work for it, and answered "proved" to the check of its
own claim. For VMs 4, 4, 3, 3, 3, 3 on hosts of 10, where two hosts suffice, 0.7.0 wrote three hosts, `optimal` and `proof_check: passed`.
The reported work made the estimate large, and a large estimate sent the check to the workers. A still larger figure would have left the
check `owed` without an attempt. A worker that answered "refuted" failed a sound run for good.

## Options

| Option | Result |
|---|---|
| Check only in the command's process | Safe and least code. Not built: a proof that 400 workers closed in minutes could then never be checked by the deadline |
| Workers return proof streams, which the command checks | Not built. A pricing tree has no stream, and checking a stream costs about as much as producing it |
| Run each task twice and fail on a difference, as `--duplicate-attempts` does | Not enough. Two workers of one machine share its faults. And a check of 2,048 tasks on 1,000 machines nearly always meets the faulty one, so it would nearly always end without a verdict |
| Keep the estimate, but cap it by the times that the master measured | Not built. It keeps a second model of the check's cost, which every new proof rule must extend |
| **Two machines must agree, a third decides, and the own process always races them** | Chosen. No estimate is left, so no figure can steer the check |

The scheduler confirms task by task, within one job. Slurm can exclude nodes only for a whole array, so it takes three arrays. Both count
votes with `ResultVotes`.

## Costs

- A check on a cluster or on Slurm takes twice the worker time.
- A cluster whose workers all share one machine no longer helps with the check. The command's own threads do it, and for a small file they
  have no optimizing compiler.
- A check that cannot finish now uses the time to the deadline. Before, its estimate ended it at once.
- A job starts 0.1 s later than before. The own process keeps one thread meanwhile, since local workers need the cores.

The workers of a local run need no confirmation. They are the command's child processes on its machine, and no other worker can join them.

## What remains

A faulty worker can still close a subtree falsely during the search. The check then refutes the bound, and the run ends with exit status 1,
its valid placement and the bound that needs no search. Repeating the refuted task elsewhere would save that night; it was not built.
