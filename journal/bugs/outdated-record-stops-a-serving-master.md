# A returning master made a serving one recover, and five masters had no leader

- **Found by** a model that tested [the fix for a name that leads back](name-leads-back-to-replaced-master.md). Release 0.8.0 does not have the fault.
- **Symptom.** Two of five masters were down. One returned with a damaged log, and had missed the replacement of a third one's disk. That third one waited for the other masters, and no leader was elected.
- **Cause.** The returning master's first probe named the earlier directory, so the serving master dropped its bounds. It then needed three intact witnesses, and the caller was none.
- **Fix.** A master sends its record only once it has a log or bounds, and so can be a witness or vote. The receiver acts on it only while its own probes reach the caller.
  Both delays are safe, since the caller [keeps the record](caller-forgets-the-successor.md) and exchanges no Raft request with that process.
- **Cost.** The serving master still reloads its log once. If the caller fails again within those seconds, there is no leader until a master that is down returns. That remains a known issue: `FiveMasterTest.masterWithAnOutdatedRecordThatStopsAgainStopsNoServingOne`.
- **Test.** `FiveMasterTest.masterWithAnOutdatedRecordStopsNoServingOne`, with a damaged log and with a link that works in one direction.
- **Also open.** A model that tested this fix found two more cases on real processes, which 0.8.0 survives. Both have a script, and no test yet.
  In [one](../scripts/resumed_master.py.txt), the caller was paused during the replacement and continues while two others are down, so the receiver has two witnesses of three.
  In [the other](../scripts/two_replaced_masters.py.txt), the caller has a damaged log and has missed two replacements, so both receivers drop their bounds at once.
  The receiver cannot tell an outdated record from that of its successor, since the directories' ids have no order. The fix stays, because the fault that it replaces lost a confirmed run.
