# `rack-1` and `rack-01` were two failure domains

Found by a model that tested the input.

## How it showed

A spread group ended in one rack, with exit status 0.

## Cause

Leading zeros were disregarded only in a name that is a number as a whole.

## Fix

`LabelChecker.computeWordKey` removes them from every number within a name, so two such groups or domains are refused.

## Tests

`FailureRuleInputTest.contradictionNamesItsVmsAndHosts`.
