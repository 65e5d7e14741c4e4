# Slurm ran the tasks of a command that had ended

- **Found by** a model that paused the controller across the deadline of a fleet.
- **Symptom.** All arrays stayed pending. With six clusters, their elements later ran 12 tasks that nobody read.
- **Cause.** A job's files were deleted only after `scancel` had returned, and the command waits 10 s at most for that.
- **Fix.** `SlurmBackend.close` first withdraws the queued tasks, which needs no controller. The same elements ran no task, and left the queue within 3 s of a free node.
- **What remains.** They stay pending until then, or until a `resume`.
- **Rejected.** `sbatch --deadline`, with which Slurm would remove them itself. Slurm 22.05 accepted jobs whose `--time` or default time exceeded it, and then ended them unstarted on an idle node.
  A site sets both, so its runs would fail.
- **Tests.** `SlurmRunTest.anArrayThatCannotBeCancelledHasNoTaskLeft`, and the expected failure `anArrayLeavesTheQueueAfterAnOutageAtTheEndOfItsCommand`.
