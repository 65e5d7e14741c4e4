# OpenStack: a short page silently ended the hosts

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

With pages of 4, 3 of 9 hosts were exported.

## Cause

Nova drops orphaned nodes after it has cut a page, and links only a full page to the next.

## Fix

The hypervisors are read until a page has no new one. A whole page of orphans still ends the list, since it leaves no marker.

## Tests

`OpenStackDriverTest.shortPageWithoutALinkDoesNotEndTheHosts`.
