# A migration flag in other words passed

- **Found by** a model that tested hosts files.
- **Symptom.** VMs moved to a host whose `Live migration` was `-`, beside hosts with `supported`.
- **Cause.** An empty cell meant no only beside a known word for yes.
- **Fix.** It means no beside any value, unless the header may name a project.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** A partly filled column such as `vMotion` needs `--hosts-ignore-column`.
