# OpenStack: one node without a provider stopped the export

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

`export` exited with 1 and the status 404 of Placement.

## Cause

Every node was expected to have a provider.

## Fix

Such a host is `disconnected`.

## Tests

`OpenStackDriverTest.hostThatPlacementDoesNotKnowIsDisconnected`.
