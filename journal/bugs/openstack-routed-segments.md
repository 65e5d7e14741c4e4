# OpenStack: plans crossed the segments of a routed network

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

An executable plan had moves that the scheduler rejects.

## Cause

Only an aggregate with metadata was a boundary, and Neutron's aggregates for segments have none.

## Fix

The name of such an aggregate counts as the metadata `network_segment`, so a server keeps its host's segments.

## Tests

`OpenStackDriverTest.serverRequiresTheNetworkSegmentOfItsHost`.
