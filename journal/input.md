# Reading planners' files

**Problem.** A misread demand gives a placement that verifies and is wrong, because `verify` sees the same integers. So
the reader accepts every form that has one reading and refuses every form that has two.

## Numbers and units

| Question | Options | Choice |
|---|---|---|
| Scale | A power of ten; the least common denominator | The denominator. 1 MiB is 0.0009765625 GiB, which needs 10^10 against 1,024, and `1.50` and `1.5` give the same instance |
| More digits than 63 bits hold | Round demands up; refuse | First: refuse, since rounding can make the bound false for the real demands. That refused every PowerCLI export, whose sizes are bytes / 2^30 printed to 29 digits. Now: round up to a capacity of nine digits, only where exact scaling overflows, and say what the proof is for |
| `1,024` | Decide by the delimiter; by the file's other numbers | The other numbers, else refuse. Comma-delimited exports quote both decimal commas and thousands |
| `500m` against `cpu=64` | Read 64 as cores; refuse | Refuse, and print `cpu=64cores`. Otherwise `cpu=64000`, meant as millicores, is silently a host 1,000 times too large |
| Unit library | A JSR 385 implementation; a table | A table, with no library tried: every factor is 2^a 5^b, so `BigDecimal` converts exactly, and the work is in the spellings |

## What re-saved samples found

Two sample files were rewritten in 125 ways that spreadsheets and people produce. Delimiters, titles, byte order marks
and number formats gave the clean result or named the ambiguity at once. Two kinds were silently wrong:

- A `Total` row became a VM. The assumption had been that a total never fits a host; in a small file it does.
- `web` and `WEB` became two anti-affinity groups, which dropped the rule. Such names are now refused. The first fix also
  refused composed against decomposed accents, which look identical; those are now merged.

A cut at the end of a row or inside its last field stays undetectable. Requiring a final line break would catch most
such cuts but refuse valid CSV.

## What real exports found

31 files in the shapes that RVTools, PowerCLI, Azure Migrate, OpenStack, Proxmox, kubectl and VPSolver write: 12 gave exit
status 0 with a wrong or incomplete plan, and 19 were refused needlessly or without the cause. Re-saving our own samples had
found none of them, because these errors are in what a value means, not in how it is spelled. All 31 now give the expected
result or message.

| Question | Options | Choice |
|---|---|---|
| `MB` | Always 2^20; by the tool's headers; refuse | Each unit has a decimal and a binary factor, and a conversion is refused if they disagree. MB to MB and anything with `Mi` or `G` need no option |
| `2,2` | Always a list beside `500m`; refuse | Refuse, since a German sheet may have both `500m` and `1,5`. Sum only after `100m,50m`, which no number explains. The cost: tab-separated `1,5` now needs a `0,5` somewhere, or the option |
| `512m` of memory | Millibytes, as Kubernetes defines; MiB, as Docker does | Millibytes from 10^9, which is all that Kubernetes prints; otherwise refuse |
| `4,096` in MiB | Refuse; thousands if a multiple of 128 | The latter. One ambiguous cell that is no such multiple still refuses the file |
| Group `0` | A name if other groups are numbers; refuse | Refuse: numbered groups with a failed lookup look the same. For hosts the first rule holds, because `placement.csv` numbers them from 0 and is fed back |
| `anti_affinity` | An alias of `anti_affinity_group`; refuse | Refuse with the `--column` option. Its cells may name the other VM, and then each VM would be alone in its group |
| Unused columns | Require every one to be named; a list of headers | The list, with a test of the values. An RVTools sheet has about 90 columns. The list is English and cannot be complete |
| Repeated names | Qualify all; only the repeated | Only those, so that one duplicate does not rename every row that a script acts on |
| Workbooks | Apache POI; fastexcel-reader | fastexcel, which streams; POI was not tried. It adds 2.4 MB of jars, of which a CSV run loads no class. 20,000 rows x 92 columns take 2.6 s |

The re-saving tool then ran on a VM table, a hosts file, a vInfo sheet and a workbook (240 variants). It found no misread; each
refusal named its cause, and two separators put inside a rule's name split it, as they do in any list of groups. Workbooks
written on purpose found three faults that it did not:

- A group name merged over two VMs applied to the first. The library does not expose merged ranges, so a second pass reads them.
- A formula that yields `""` was refused as uncalculated: the library reports no value for both.
- A generated workbook stores 0 for every formula, which would be a demand of 0. Such files ask for `fullCalcOnLoad`.

## Limits

The first limits were bytes, VMs and VMs times resources. Files within them still did harm:

| File | Before | After |
|---|---|---|
| One line of 30 million fields | Over 70 s | 0.7 s, by a line length limit |
| 60 million empty lines | 8 s | Refused by a line count limit before parsing |
| 20 VMs x 50,000 resources | Workers ran out of heap | Refused; 1,000 x 1,000 runs |

20,000 VMs x 5 and 20,000 x 50 both had their result within a 20 s deadline.

## Cold start

Milliseconds in a fresh JVM without a class archive, on a loaded machine; equal runs vary by 30%.

| Step | Change | Before | After |
|---|---|---|---|
| Format instance.json, 1,000 VMs | jackson-jr with explicit fields for databind on records (last in "Add workloads, plans and the CSV and .vbp readers") | 430 | 100 |
| Parse it afterwards | The same | 213 | 129 |
| Read 10,000 VMs, median of 7 | One exact division per unit instead of per cell | 1,117 | 906 |
| The same | No search for the decimal mark in plain CSV | 906 | 676 |

The checks above slowed a plain file. CPU milliseconds of the first read with a class archive, median of 9:

| Reader | 1,000 VMs | 10,000 VMs |
|---|---|---|
| Release 0.1.0 | 149 to 157 | 480 to 498 |
| With all checks | 238 | 696 |
| Integers skip the ambiguity checks, unique names and files without clusters return early, no record is a hash key | 187 | 565 |

The rest is class loading, which a thread now does while the arguments are parsed. Wall milliseconds from the start of `solve`
until the file is read, median of 15 on a loaded machine: 472 and 1,050 for the release, 489 and 1,108 without that thread, and
466 and 1,017 with it. The 208 fleet and benchmark files that were compared give the release's `instance.json`, byte for byte.
