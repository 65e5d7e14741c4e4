# 13,000 hosts that all differ missed the deadline

Found by a model that ran large planted inputs.

## How it showed

24,550 VMs on hosts with 10,514 sizes and costs, and with overcommit, took 62 to 76 s of a deadline of 40 s, and ended without a search.

## Cause

There were two, with equal shares of the profile. The first guess named only the first.

- Round 0 solves an LP over the counts of the host types. The simplex raises one column in each step, and each step visits all columns. It had 125 rows.
- The check of the result tested each restricted item against each host size that its restriction excludes.

## Fix

Above 10^9 for the rows times the square of the columns, types whose coefficients agree in the first bits share a column. The LP only proposes multipliers, and their sum is tested exactly.
This input got 2,017 columns and the same bound, 2,976,896. A budget was rejected without a trial, because the duals of an interrupted simplex ignore the resources that it has not reached.

The check first compares the item with the largest excluded capacity of each resource. That decides every item which one resource restricts. The others are tested as before.

The run now ends after 36 s with exit status 0, on a busy machine. Listing the excluded hosts still takes one pass over the hosts for each restriction, here about 6 s.

## Tests

`HostCountSearchTest.workIsLimitedIfAllTypesDiffer` counts the work of the LP. The check counts no work, so no test limits its time.
