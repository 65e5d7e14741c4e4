# OpenStack: `OS_REGION_NAME` was ignored beside a named cloud

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

`export` and `apply` used the entry's region, although the variable named another.

## Cause

A named cloud made all variables irrelevant, unlike in the command `openstack`.

## Fix

The variable completes an entry without a region. A conflict is refused, because a job that follows the earlier manual may rely on the entry.

## Tests

`OpenStackDriverTest.regionVariableCompletesAnEntryAndMayNotContradictIt`.
