# Summary rows and tests of the data

## Problem

Release 0.2.0 recognized totals, states and clusters by lists of words. Exports in other words were misread with exit status 0:
subtotals and stopped VMs took hosts, and moves crossed `Parent Cluster`, joined fault-tolerant partners and evicted protected pods.
Longer lists cannot end this, and a test of the numbers alone also matches clean files: 2, 2 and 4 is an ordinary catalog.

## Decision

Two independent signs give a result: a label and matching numbers, a header and a value, or a formula. One sign gives a refusal
that names the options for both readings, and only if chance is an unlikely explanation.

- **Totals.** A match is weighed in bits. A resource adds log2 of the total in steps of the column's greatest common divisor, unless the
  total is a catalog size (2^k or 3 x 2^k steps, or another row's value). Proportional resources count once. The section's length adds
  -1 to 4, a cell that only this row leaves empty 5, and several sections 2. The threshold is 6 if the sections cover the table, which
  real subtotals do and coincidences rarely, and 11 for an interior sum or an average.
- **Divisions.** If a column's values were unrelated to the hosts, a host with k rows of a value of frequency p would be constant with
  probability p^(k-1). The threshold is 8 bits.

## Measurements

Generated CSV files, read through `WorkloadReader`. Thresholds were set on seed 1; the figures are from seed 77, with 5,000 clean files
and 500 with a last row `all` for each cell. 30% of the clean files are sorted by size.

| Demands | Clean, 3-8 VMs | Clean, 9-60 | Total found, 3-8 | Total found, 9-60 |
|---|---|---|---|---|
| 1 to 16 cores in powers of two, 2 to 8 GiB each | 0 | 0 | 80% | 100% |
| Also 6, 10 and 12 cores, 4 GiB each | 0.06% | 0 | 60% | 98% |
| One integer to 10 | 0.10% | 0 | 62% | 98% |
| One integer to 100 | 0.06% | 0 | 97% | 99.6% |
| Two integers, to 16 and 64 | 0 | 0 | 98% | 100% |
| Two log-normal decimals | 0.02% | 0 | 100% | 100% |

Of 6,000 files with a `Total` and an `Average` row, 5,999 were read exactly and one was refused. None of 135 benchmark nights (three
seeds at the default size, and 20 and 100 VMs) was refused.

For divisions, each file has deployments of 1 to 4 VMs with an OS, environment, owner and application, and 2 to 10 VMs on a host.

| Files | 3-8 VMs | 9-20 | 21-200 |
|---|---|---|---|
| Clean, random hosts | 0 | 0.04% | 0 |
| Clean, hosts filled in deployment order | 0 | 1.5% | 0.10% |
| The same under meaningless headers | 0 | 3.7% | 0.28% |
| Hosts in two parts, under a meaningless header: refused | 0 | 74% | 100% |

## Wrong guesses and rejected options

- The independence assumption fails when whole deployments fill a few hosts: 2.8% of such files with 9 to 20 VMs were refused on seed 1.
  Exempting headers that describe the VM roughly halved that. The rest cannot be told from a real division; a higher threshold
  would miss a fleet of 12 VMs on 4 hosts in two environments, which has exactly 8 bits.
- Evidence first accumulated over the sections, so a file that repeats 2, 2, 4 would eventually have been refused. The best section counts now.
- The test first saw only the rows to place, and missed every total that included a stopped VM. It now runs on both sets of rows.
- Taking the peak of repeated samples is a capacity policy, and namesakes with two creation dates look alike. They are refused.

## Deployments, agents and pairs

A second generator has deployments of 1 to 4 (or 12) VMs with a name stem, 80% of them of one size. Thresholds were set on seed 1; the figures are
from seed 77, with 5,000 clean files for each cell. It is milder than the first: the unchanged test refused 0.76% and 1.5% where that had 1.5% and 3.7%.

| Test of a division, 9 to 20 VMs, hosts filled in order (seed 1, any header) | Clean, refused | Divided, refused |
|---|---|---|
| 8 bits | 1.1% | 67% |
| 12 bits | 0.3% | 32% |
| Also 4 bits with equal rows on one host counted once | 0.42% | 51% |
| Also 4 bits with each deployment counted once on a host, if it has one value. Chosen | 0.17% | 57% |
| The same with 6 bits | 0.02% | 50% |

On seed 77 the chosen test refuses 0.10% (0.26% under meaningless headers) and finds 56%, against 66%. With random hosts nothing changes.

Agents are now found as one equal VM of a stem on every host. The first version asked only for six hosts, and refused 28% of clean files
of 21 to 60 VMs whose services had up to 12 replicas, placed round-robin. With the exemption for such fleets it refuses none of them,
and 0.22% with random hosts. Both versions find 77% of the agents without a telling word at that size, and all in larger files.
That exemption was chosen after seeing seed 77.

The same files showed false totals in 0.45% of those with 9 to 20 VMs: any two equal VMs counted as a section, and earned the bits
for several sections. Only sections of two or more terms do now, which leaves 0.02%.

## Workbooks

fastexcel rejects Strict Open XML and ISO dates. A reader of our own would replace a maintained library, and converting every workbook
would inflate all sheets of an RVTools export, so only a rejected workbook is converted. Neither alternative was built.

`fullCalcOnLoad` does not tell supplied formula values from a library's default, but the default is 0 or nothing. A calculation chain
shows that a spreadsheet calculated the values before a library edited the file, so they may be stale.

## Speed

Thread CPU time of one read of 20,000 rows after `warmUp`, in ms, as the median of 7 fresh JVMs on a busy machine (spread about 15%):

| File | 0.2.0 | With the tests and the host inventory | After the changes below |
|---|---|---|---|
| CSV, 6 columns | 675 | +26% | 687 |
| CSV, 14 columns | 806 | +12% | 692 |
| Workbook, 14 columns | 1,034 | -4% | 1,003 |

The middle column is from an earlier series of 5. Each distinct demand is now parsed once, items without groups skip two streams,
and row names are indexed only for an error. These were measured together, because each is below the noise. Searching every cell for rule
phrases had been an eighth of the profile; it now stops after 30 distinct values, except in notes.

A repeat on the final code, with more load on the machine, gave 713 against 699, 925 against 894, and 1,535 against 1,532. Both series
together show parity within the noise, not a gain.
