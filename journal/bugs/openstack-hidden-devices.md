# OpenStack: a server with an SR-IOV port or guaranteed bandwidth was moved

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

The server was exported as movable. Nova unplugs a direct port for the whole migration, and rejects a target without the bandwidth.

## Cause

Only the flavor and the allocation on the compute node could pin a server. Ports are in Neutron, and bandwidth is on a child provider.

## Fix

A port of any type but `normal`, and an allocation on any child provider, pin their server. Each inventory now lists all ports, with three fields, because Neutron cannot filter by the type.

A second model found that a port which is deleted between two pages, or a catalogue address that ends in `/v2.0`, failed the export. Both are fixed.

## Tests

`OpenStackDriverTest.serverWithADeviceThatItsFlavorDoesNotShowIsPinned`.
