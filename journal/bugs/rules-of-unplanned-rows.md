# The count, pin and groups of rows that are not placed were ignored

- **Found by** two models, which tested the input readers and the plans, and by a review of the proofs.
- **Symptom.** Six stopped copies counted as one, and their host got 1,400 of 1,000 disk. A pinned stopped VM was relocated. An affinity group was split between relocation targets, or from an immovable member.
- **Cause.** `UnplannedRows` removed these rows before counts and rules were read.
- **Fix.** Their counts and rules are read first. A pinned stopped VM is placed, with its storage only, so it keeps its host on. `RelocationPlanner` chooses targets that
  the groups allow, and relocates a stopped VM whose groups the moves violate. A VM that may move and shares a group with an agent, or an affinity group with an
  immovable row, refuses its cluster. Both checkers test the new rules.
- **Rejected.** The first version gave exit status 9 or 10 when the moves violated a stopped VM's groups. That blocked the plan of an ordinary export with 900 VMs, although no group
  applies until the VM is started. Such a VM now keeps its storage and gets `relocate`, with a target only if its groups allow one.
- **Test.** `UnplannedRulesTest`, `UnplannedAuditTest`, `UnplannedRowRunTest`.
- **Cost.** A pinned stopped VM can cost a host, and the groups of a stopped VM can leave it without a `to_host`. `unplanned_vms` in `instance.json` have optional groups and pins.
