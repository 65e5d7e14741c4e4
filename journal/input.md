# Reading planners' files

**Problem.** A misread demand gives a placement that verifies and is wrong, because `verify` sees the same integers. So
the reader accepts every form that has one reading and refuses every form that has two.

## Numbers and units

| Question | Options | Choice |
|---|---|---|
| Scale | A power of ten; the least common denominator | The denominator. 1 MiB is 0.0009765625 GiB, which needs 10^10 against 1,024, and `1.50` and `1.5` give the same instance |
| More digits than 63 bits hold | Round demands up; refuse | Refuse. Rounding keeps a placement feasible but can make the bound false for the real demands |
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
