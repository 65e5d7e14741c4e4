# `gpu,ssd` was read as one label

Found by a model that tested the input.

## How it showed

A VM that required `ssd` left a host that had it.

## Cause

A joined list was refused only if it had two equals signs, and only among the hosts.

## Fix

In both tables, a label with a comma or a bar is refused, unless that separates the numbers of one value or `--literal-value` names it.

## Tests

`HostLabelsTest.labelThatMayBeSeveralIsRefusedInBothTables`.
