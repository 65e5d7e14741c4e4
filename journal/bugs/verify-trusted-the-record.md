# `verify` trusted what the record said about the searches

- **Found by** a model that read the verifier.
- **Symptom.** A record that was edited with all its hashes turned exit status 5 into `executable`, and passed. So did valid restarts that differed from those which `apply` takes from `result.pb`.
- **Cause.** The audit derived the expected fields from the record, and compared only the placement with it.
- **Fix.** `SearchAudit` requires each search in the ledger or in an earlier result, and the tables must equal the stored plan. A waiver by `--max-rounds` is still trusted, because the limits may change after a result and are not in the ledger.
- **Tests.** `ForgedRecordTest`.
