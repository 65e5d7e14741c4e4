# A wide run that was resumed on four cores spent its deadline on one round

- **Found by** a model that resumed a Slurm run for 400 workers locally.
- **Symptom.** One round of 400 tasks took 111 of 120 s and was cut short. No moves were searched, and the result had 216 hosts where the round had committed 193.
- **Cause.** A driver's first job assumed a worker for every slot, although the backend had reported four.
- **Fix.** The first job is planned for the reported workers. A round that is shortened for lack of them narrows the next, as one that is cut short did.
- **Test.** `FirstResultTest.aWideRunOnFewWorkersNarrowsAfterOneShortRound`.
- **Cost.** Near a deadline, a cluster whose workers are still starting gets a shorter first round.
