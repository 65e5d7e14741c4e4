# Each column of the hosts inferred its own decimal mark

Found by a model that tested the input.

## How it showed

Beside a memory of `62,5`, a cost of `1.200` was read as 1.2. Beside a cost of `510.5`, a memory of `1,024` was refused.

## Cause

The capacities, the cost and the link speed each looked only at their own cells.

## Fix

`HostsTable.inferDecimalMark` looks at the capacities and the costs together. The link speeds were included at first, until a second model showed that `2.5GbE` then decided the mark. The test then showed that `next-hosts.csv` copied a cost verbatim beside rewritten capacities, so the next night misread it. All its planned numbers now have one notation.

## Tests

`HostNumbersTest.everyColumnOfTheHostsShowsTheDecimalMarkAlsoOnTheNextNight`.
