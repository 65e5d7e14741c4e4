# The advice was to ignore whatever it did not recognize

Found by a model that pasted the advice unread.

## How it showed

A note such as "Wired to the fax line", or 24 samples beside a plain `cpu`, was advised to be ignored, also by `init`. The plan was then unsafe.

## Cause

Lists of words searched for rules, and everything else counted as descriptive. No such list can be complete.

## Fix

`DescriptiveNames` lists what may be ignored, and every word of a header must be on it. Any other column, tag or label, each sheet and comment, a demand without a capacity and a rule column that is unset today need a decision.

It costs more decisions for a first export. Free text under a descriptive header, such as a rule in the column `Owner`, is still found only by its words.

A second model then found that the first list was too wide: `Disk used (GB)` was ignored although it was the only demand, and so was a host's `Usage` of `dmz`. A usage now needs numbers and a resource that other columns plan.

## Tests

`AdviceTest.adviceDoesNotIgnoreAPossibleRestriction`, `draftLeavesSamplesBesideAPlainColumnOpen` and `KnownInputIssueTest.columnThatRestrictsThePlanIsNotAdvisedToBeIgnored`.
