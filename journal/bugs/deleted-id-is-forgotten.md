# `resume` could recreate a deleted run

- **Found by** a model that reviewed the promises.
- **Symptom.** `solve` is killed between the submission and the file `submitted`, the run is deleted, and so are 50,000 others. A `resume` then submitted it again.
- **Cause.** The masters keep a bounded set of deleted ids, and dropped them in the order of their deletion.
- **Fix.** They drop the lowest id, and ids sort by their time of creation. Every dropped id is then below all that remain, so a full set is its own record of what it has forgotten, and no format changes.
  The leader refuses to create a run below that limit for a `resume`. A first submission is never refused, so a slow clock does no harm.
- **Rejected.** Recording the highest id that was dropped in the order of deletion: one client with a fast clock would raise that limit for all. Now its id only stays in the set.
- **Test.** `TombstoneTest.everyDeletedIdIsRecognizedAndNoLaterOne`.
- **Cost.** A run whose submission never arrived is refused too, once 50,000 newer ones have been deleted. `resume --backend local` continues it. An id that 0.3.0 has dropped is covered only if it is below the limit.
