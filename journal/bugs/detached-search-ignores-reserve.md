# A detached search left no time for a slow output

- **Found by** a model that tested the reserve for the output.
- **Symptom.** With fsyncs of 700 ms, the `resume` of a detached run stopped before the cluster's migration phase, and exited with 5. An attached `solve` exited with 0.
- **Cause.** `submit` ended the search by the fixed reserve only, while `resume` also leaves the measured one.
- **Fix.** `submit` sends the same end of the search as `solve`, for one run and for a fleet.
  A fleet's estimate also counts its other clusters after the largest has been resumed alone; it had counted only those with a deadline near that one's.
- **Rejected.** Moving the end of the search when a `resume` attaches, which must change nothing, and waiting beyond the reserve, which misses the deadline.
  So a `resume` on a much slower disk than the submission's still delivers the rounds up to its own cutoff.
- **Test.** `DetachedReserveTest`.
- **Cost.** A slow or busy machine shortens a search that it submits, even if another machine collects it.
