# A contract for the input

## Problem

Up to 0.7.0, the reader guessed what each header, note and sheet meant, with 19,000 lines and 354 patterns. A column that no pattern
matched was ignored, so every unknown rule gave an unsafe plan with exit status 0. Eight of 18 needs from public reports did, and 17 of the
README's known issues were about input. More patterns could not end this: the same bytes can be a rule at one site and an attribute at another.

## Decision

The default is reversed. `Binder` gives a column a meaning only if it is canonical, belongs to a source format or is declared, and
`Undeclared` collects everything else in both tables, so that one refusal or one draft covers it. Patterns remain in `formats.advice`, where a
miss costs a wrong suggestion that the user sees, and no longer a silent plan.

| Question | Chosen | Rejected |
|---|---|---|
| Where options live | `--column`, `--value` and the like are entries of the one `InputSchema`, which `instance.json` stores as JSON | Storing the YAML file: `resume` and `verify` would load the YAML library, and depend on its bytes |
| YAML types | Every scalar is text, through SnakeYAML's node tree | Its default constructor, which reads the state `on` and the header `no` as flags |
| Unresolved entries | The tag `!unresolved` on the suggested entry, so that accepting one is deleting a word | `HEADER: unresolved` with the suggestion in a comment, which makes the user retype every list of values |
| Tags | Each tag is declared as a whole or by its key | A built-in grammar of rule tags, which is guessing again. Whole tags only: a label such as a pod's hash changes every night |
| A value of unknown meaning in a column of states or pins | The advice pins the VM, which cannot make a plan unsafe | Ignoring it, or stopping the VM |
| A column that a filter names | Declared by the filter, unless its alias has a meaning that the filter leaves open | Always declared: `--stopped 'tags=halt'` then dropped the pins among the same tags |

## How the advice was tested

The reader of 0.7.0 was made to record every input of its unit tests, with its options and its result. Each of the 4,876 tables was then
read again, with all suggestions of the first refusal accepted unless one needed a decision.

| 0.7.0 | Now | Aliases only | With `ColumnDoubts` and fixes |
|---|---|---|---|
| Accepted | The same rules | 3,376 | 3,254 |
| Accepted | More pins or closed hosts | 18 | 17 |
| Accepted | A rule, a closed host or a capacity is missing | 20 | 3 |
| Accepted | Needs a decision | 161 | 299 |
| Accepted | Refused for another reason, before or after the advice | 93 | 95 |
| Refused | Refused | 682 | 890 |
| Refused | Accepted with mappings only | 116 | 107 |
| Refused | Accepted with an ignored column, or as it is | 410 | 211 |

Two of the last three losses are hosts that stay open because real sizes are now planned. The third was a count of VMs, whose alias was added.
The last row is the price of the contract: a note such as `RAM upgraded to 256 GB`, or a rule in another language, is now shown with its
values and advised to be ignored, where 0.7.0 had a pattern for it. These tests were written to defeat patterns, so the rates say little about real exports.

## The advice for the hosts table

New inputs showed that the advice repeated the old fault: it ignored whatever no pattern recognized, such as a host's `Purpose`, a note on a
host, or `Licences` beside the VMs' `Licence`. A draft without its tags also ignored the sheets and comments that needed a decision.

| Option | Result |
|---|---|
| More patterns for the values | Rejected, since they do not converge |
| Every unknown column of both tables needs a decision | Not built. An ordinary export has many descriptive columns, and each would leave the line of options |
| A column in which a cluster's hosts differ needs a decision, unless its header is a known description | Chosen. A missing alias now costs one more option from the same message, and no rule |

With that, further aliases of rules and the test for names in other sheets, the inputs above that 0.7.0 refused and that are now accepted with an
ignored column or as they are fell from 211 to 139. The decisions on inputs that 0.7.0 accepted rose from 299 to 414. A rule in a note on a VM can
still be advised to be ignored.

## Wrong guesses

- **A table of aliases alone was expected to suffice.** It advised ignoring 410 inputs that 0.7.0 refused. A few tests of the values halved
  that: a column with one value on each host, a numeric column in both tables, flags in which hosts differ. They cost 138 more decisions on harmless inputs.
- **A policy column was first mapped by a list of prohibitions.** `Do not allow migration` was not on it, and became `pinned=false`. It now has a list of permissions.
- **A header also matches without its unit,** so the hosts' column `disk_iops` became `disk` in IOPS, and its capacity was lost. A column that is a resource by its own name is now nothing else.
- **Accepted advice changed which rows formed the header,** because every declared header was required. Headers of rules no longer take part in that search.
- **Searching every value for a restriction took 44 s** for 100 undeclared columns of 20,000 rows on a loaded machine. A test for keywords first, and samples for the other tests, made that 10 s.

## Size

The goal was 15,000 lines for `solver/model` and `formats`, from 23,700. They have 21,400. Host types added to the model, and the vSphere
rules (1,100), the schema with its advice (2,000) and the binder are new. The checks on rows (1,100) and the decoding of tables and
workbooks (3,000) had to stay. 93 patterns remain in the reader. A cold read of 1,000 VMs without the class archive takes 790 ms of CPU, against 720 ms.
