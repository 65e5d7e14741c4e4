# Large runs that expired in the queue exhausted the leader's heap

- **Found by** a model that read the code, and reproduced by another.
- **Symptom.** 100 queued runs of 20,000 VMs with one deadline ended a leader with 512 MiB of heap just before that deadline.
- **Cause.** A run's size was unknown until its definition was read. So admitted runs were read before any reservation, expired and cancelled ones
  loaded without one, up to 128 at once, and every run that waited for a trial held its spec.
- **Fix.** The metadata has the sizes of the definition and the spec, and every path reserves before it reads. A run of an earlier release reserves everything until it has been read.
  `ClosingQueue` bounds the expired and cancelled runs. A trial reads its spec when it starts. A stopped driver keeps its reservation until its step ends.
  Reads of definitions and blobs reserve the definition's size, and a call that its client has given up is skipped.
- **Rejected.** Keeping large runs open until each has round 0: the burst above would end minutes late. Ending them earlier: they would lose their chance of
  a search, for a placement that clients compute themselves.
- **Test.** `ClosingMemoryTest`, `AdmissionQueueTest.runsOfUnknownSizeLoadOneAtATime`.
- **Cost.** Under such overload a large run can end without a round on the cluster. A client of its code version computes round 0; another must resume the run with a new deadline.
