# Host sizes, totals, merged groups and rules in the VM table were misread

- **Found by** the project's acceptance review, and reproduced by a model that tested the input readers.
- **Symptom.** A column `Host Memory` of 64 was unused under `--host memory=256`. `Host capacity` and `All VMs` counted as VMs. Merged group cells that were saved as CSV lost their rule,
  and a VM with the note "must stay on this host" moved. All exited with 0.
- **Cause.** No test of the data looked for these signs.
- **Fix.** `EmbeddedHostSizes` refuses a column that is named for a host's resource, is constant on each host and is below the planned capacity in any plausible unit, and a row whose
  name is a caption of capacity. `UnlabelledTotals` counts a name of several words below names of one as evidence. `MergedGroups` refuses a column in which no group has two VMs
  and only the first of several replicas has one. `RuleTags` finds sentences that tie a VM to a host.
- **Rejected.** Refusing every row that equals `--host`, or every column of groups of one: both are valid. One block of replicas under an unrelated group name is no sign either,
  since a generated test fleet had it by chance.
- **Still open.** `KnownInputIssueTest` has eight misreads, each with a clean twin that is the same file or differs in one word: agents with ordinary names on few hosts, merged cells of
  only the last host, a merged group of unrelated names, a dividing column or a total of catalog size in a small file, a rule in unknown words, and a truncated CSV.
- **Test.** `MisplacedFactsTest`.
- **Cost.** Such files need an option. Of 131 sample commands, 15 were refused before and the same 15 after.
