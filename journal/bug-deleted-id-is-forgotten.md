# `resume` can recreate a deleted run (open)

- **Found by** a model that reviewed the promises.
- **Symptom.** By reading: `solve` is killed between the submission and the file `submitted`, the run is deleted, and so are 50,000 others. A `resume` then submits it again.
- **Cause.** The masters keep a bounded set of deleted ids.
- **Not fixed.** Such a directory equals one whose submission never arrived, which `resume` must submit. Only a record of every id tells them apart, and that has no bound.
  Refusing all ids below the last forgotten one would refuse those directories, and one client with a fast clock would raise that limit for all.
- **Test.** `DeletedRunIdTest`, an expected failure.
