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

## A false claim in the search

A faulty worker can still close a subtree falsely during the search. The check refutes the bound. Up to 0.8.0 the run then ended for good with exit status 1, because the ledger only grows.

| Option | Result |
|---|---|
| Deliver the plan with the arithmetic bound, and repeat nothing | Not enough: the example keeps three hosts. It is what remains when the time is over |
| Repeat only the refuted task | Not built. Later rounds have pruned on its claim, and the check stops at the first false one of a worker that may have made many |
| Start a new run in the directory | Not built. It loses the incumbent, and a kill could leave a result without its ledger |
| Revoke on the cluster | Not built. The masters would have to reopen a finished run, and with few workers the faulty one gets the task again |
| **Append a round that revokes all claims, and search again on the command's machine** | Chosen. The round is round 0 with the present incumbent, so the audit only restarts its state there. That machine is already trusted with the verdict |

The refuted result is published first. So the night has its plan whatever happens to the repetition, and the next result retains its moves. The repetition is an ordinary resume in the open directory.

It costs all of the proof, also its sound part, and a cluster's run continues on one machine's cores. Slurm runs stay on Slurm. A command repeats once, since a fault of the solver itself would recur.
Releases up to 0.8.0 reject a ledger with a revocation. `RevocationTest` compares the search after one with brute force.

## A bound without a verdict

Up to 0.8.0 a result whose check was owed said `optimal`. Stating only the arithmetic bound would have been the least code, but a large night would lose a bound that `verify --full` can still prove,
and `--max-gap` would reject its plan. So the result keeps the bound, and draws no claim from it: neither `optimal` nor a `no` for `--max-hosts`. The field `proven_lower_bound` marks such a result, by which the checkers
tell it from one of 0.8.0. A cluster never learns the verdict, so `list` now shows `feasible` with a gap of 0.
