# Ordinary hosts files were refused

- **Found by** a model that reviewed the hosts reader, and one that tested the refusals of the readers.
- **Symptom.** Files that 0.4.0 had planned were refused for a note such as `32 cores / 64 threads`, a position such as `Row A Cab 2`, an `Intel X710 NIC`,
  a `Current CPU overcommit`, an idle host `esx-spare`, or a monitor that reports a powered-off host as down. For console ports under `KVM`, the message named no column.
- **Cause.** The new checks refuse whatever they cannot explain, and were tried on few ordinary files.
- **Fix.** They know more explanations. The monitor's state does not count for a host that is off, and the refusal of a count names its column.
  Accepting what is unexplained would bring back the unsafe plans.
- **Test.** `HostComparisonTest`, and `HostSettingsTest.noteIsRefusedOnlyIfItsQuantityMayBeTheCapacity`, which pairs each accepted note with a similar one that is refused.
- **Cost.** Other notes with a lower quantity, such as `SQL01 needs 8 cores`, and ports under `KVM` still need `--hosts-ignore-column`.
