# A fleet's reserve ignored the other runs of its process

- **Found by** a model that tested the callers, by reading. No late result was observed.
- **Cause.** A single run counts the outputs that are due with its own. A fleet summed only those of its clusters.
- **Fix.** It takes the estimate of its largest run, which includes both.
- **Test.** `FleetRunTest.theReserveCountsTheOtherRunsOfTheProcess`.
- **Cost.** A shorter search for a fleet that shares its process and deadline with other runs.
