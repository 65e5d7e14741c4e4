# One exact match disabled the check of a filter

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** `--exclude Tags=critical` moved a VM with `prod;critical` if another had only `critical`.
- **Cause.** Similar cells were sought only for a value that matched no row.
- **Fix.** A cell that lists the value, or differs only in accents, separators, periods or commas, is always refused, unless another filter names it. The names of VMs are exempt.
- **Test.** `PartialFilterMatchTest`.
- **Cost.** A filter that is meant to match only whole cells needs `--literal-value`.
