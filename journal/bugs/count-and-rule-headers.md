# Counts and rules under common headers were ignored

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** A row with `# of VMs` = 20 was one VM, and a VM with `pinned_flag` moved.
- **Cause.** The patterns lacked these spellings.
- **Fix.** They are refused as the known ones are. The values cannot decide here, since small integers and flags have many meanings. `Number`, `Units` and `Nodes` remain unknown words.
- **Test.** `HandwrittenTableTest.numberOfCopiesIsRefused` and `ruleIsRefused`.
- **Cost.** Such a column needs `--column` or `--ignore-column`.
