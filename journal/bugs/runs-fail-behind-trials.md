# A burst of large runs failed behind the trials, and `fetch` blocked

- **Found by** a model that read the code, and reproduced by another.
- **Symptom.** Of 80 runs of 20,000 VMs with a deadline of 60 s, 34 and 58 ended as `failed` without a placement. `fetch` of a waiting run blocked until its deadline.
- **Cause.** Trials run one at a time, and `HostedDriver` took a timeout in their queue for a failure of the run. A waiting run had no cause in its status,
  which is what `fetch` waits for. By reading: while new runs waited for their limit, `AdmissionQueue` admitted no older run either.
- **Fix.** The run stops as `deadline_without_search`, for which clients compute round 0, and its status names the wait. Older runs pass the new ones that wait for their limit.
- **Rejected.** Storing that a trial has passed: the next leader may have a smaller heap.
- **Test.** `RunMemoryTest.aRunThatWaitsForItsTrialSaysSoAndDoesNotFailAtItsDeadline`, `AdmissionQueueTest.anOlderRunIsAdmittedWhileNewRunsWaitForTheirLimit`.
- **Cost.** None.
