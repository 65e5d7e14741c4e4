# Open: a run of an earlier release gets another placement in a new directory

- **Found by** a model that checked the promises of 0.3.0.
- **Symptom.** Without current hosts, `fetch` into a new directory gives a valid placement on as many hosts, but not the one that the earlier client wrote.
- **Cause.** The client balances the free capacity of the stored incumbent, and that step changed in 0.3.0. The cluster never receives its outcome.
- **Why no fix is possible.** Released clients of 0.2.0 and 0.3.0 have delivered different placements for the same round, and the cluster records neither who fetched it nor what.
  The budget of that step in 0.1.0 also depended on the time left before the deadline, which nothing records.
  Restoring the earlier step would change the placement for those who fetched with 0.3.0. An existing directory keeps its placement under every command.
- **Demonstration.** One run of 200 VMs on a master of 0.2.0 was fetched with each release from 0.2.0 to 0.6.0. The first wrote the original placement, and the other four one that differs in 169 VMs,
  for the same manifest. The master's files had the same hash before and after. A new client thus reads the same bytes whichever placement its user has, and can match only one.
- **Test.** `ResultRetentionTest.theRoundOfAnEarlierReleaseGivesTheSamePlacementInANewDirectory`, which is expected to fail.
