# An unrelated column made a running VM stopped, finished or an agent

- **Found by** a model that tested the input readers.
- **Symptom.** `Client Status=Inactive`, `Phase=Completed`, a `template` id of 1 or `type=system` removed the demand of a powered-on VM. A host got 138 of 100, or was powered off under it.
- **Cause.** `RoleColumns` let any one column mark a row, and did not test that a flag column holds only flags.
- **Fix.** A power state outranks a phase, and a phase a status. A row that one column stops while another says that it runs is refused, also with `--rvtools`.
  So are a flag column with other values, an unknown host state beside `connected`, and an agent's word under a general header such as `Type` or `Kind`.
- **Test.** `RoleColumnsTest`.
- **Cost.** Such files need `--ignore-column`, `--stopped` or `--agent`. Nomad's `Type` column needs `--agent Type=system`.
