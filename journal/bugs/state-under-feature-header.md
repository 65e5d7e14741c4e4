# A host that its monitor showed as down received VMs

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** With `down` under `監視状態`, `retired` under `契約状態` or `control-plane` under `Pool role`, all VMs moved to that host. No release had these bugs.
- **Cause.** These headers were exempt as those of features, whatever their values were.
- **Fix.** Such values are refused, also under `Monitoring`. Flags under `監視` stay accepted.
- **Test.** `QualifiedHeadersTest`.
- **Cost.** `Monitoring` = `unknown` needs `--hosts-ignore-column`.
