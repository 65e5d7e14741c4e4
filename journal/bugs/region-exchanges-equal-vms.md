# A region's search exchanged equal VMs among their hosts

- **Found by** a model that measured the moves of each round's incumbent.
- **Symptom.** On a catalogue of sizes, the incumbent moved 70% of the VMs although its shards had the bonus for staying. With the fix, the same hosts need 18%.
- **Cause.** The current placement was repaired as patterns of item types, and then assigned to the items of each type in their order. Equal VMs thereby changed hosts, so most VMs started in another shard than their origin.
- **Fix.** The start of the shards uses types that separate the origins (`InitialStates`, `ShardTasks.selectStart`).
- **Test.** `RegionSearchTest.regionStartsWithEqualItemsOnTheirOwnHosts`.
- **Cost.** One more grouping of the items in round 0, which in turn no longer computes a first fit that it discards.
