# Clients and workers never learned the new address of a replaced master

- **Found by** a model that tested the operator's procedures.
- **Symptom.** Once the new master led, a `solve` with the former three addresses ended as `cluster_unreachable`, `fetch` of an earlier directory failed,
  and all workers were idle, although two of their addresses responded.
- **Cause.** `LeaderMonitor` adopted a reported list only if it was longer than the given one. A worker asked only at its start, and not at all with three addresses.
- **Fix.** A client also probes every reported address for the leader, and `getSnapshot` adopts a reported list if more of its masters respond.
  `MasterDiscovery` repeats that for a worker while it lacks a session.
- **Rejected.** Always adopting the reported list: clients may reach the masters only under other names. Adding it to a worker's addresses:
  two sessions with one master would double its slots.
- **Test.** `MasterAddressTest`.
- **Cost.** While a master is down, each worker asks the others for their status every 5 s.
