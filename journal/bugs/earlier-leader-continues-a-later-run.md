# A leader of 0.8.0 continued a run whose rules it could not read

- **Found by** a model that let an earlier master win an election during a rolling upgrade ([script](../scripts/earlier_leader.py.txt)).
- **Symptom.** The run had stopped VMs and a tolerated failure. The earlier leader committed rounds without those rules, and the verifier then rejected the ledger, also after `resume`.
- **Cause.** The problem had gained `stopped_items` and `final_hosts`, but new runs still had the format that 0.8.0 accepts.
- **Fix.** New runs have format 4, which 0.8.0 refuses, so they wait for an upgraded leader. All new runs have it, since the state of the moves and the manifest have new fields too.
- **Cost.** `list` fails while 0.8.0 leads a cluster that has such a run, and 0.8.0 cannot resume or verify one.
- **Remains.** By reading, a run without its round 0 has no format yet. It takes a leader that is replaced by an earlier release while that run is queued, which the manual's order avoids.
- **Test.** `ResumeTest.aNewRunHasAFormatThatEarlierReleasesRefuse` and `ManifestChainTest.requiresOneKnownFormatFromFormat3On`.
