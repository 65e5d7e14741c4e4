# A hint in a header hid its rule

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** VMs under `Pinned (y/n)` or `cf_pinned` moved, and hosts with different `Cluster No.` were merged, with exit status 0.
- **Cause.** Each pattern had to match the whole header.
- **Fix.** A hint of two flags is removed wherever a header is normalized. `HeaderKeys` also matches a header without other hints, prefixes of custom fields and suffixes of identifiers. Other brackets and prefixes are dropped only beside a word with one meaning, since `Count (disks)` and `firewall.rules` are no rules.
- **Failed attempt.** `Pinned` above `(yes/no)` in a header of two rows was at first joined and refused. A hint no longer completes a rule.
- **Test.** `HeaderHintsTest`.
- **Cost.** Such a column needs `--column` or `--ignore-column`.
