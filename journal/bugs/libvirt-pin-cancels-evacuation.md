# One libvirt domain that could not move cancelled its host's evacuation

Found by a model that tried to break [the pins of the libvirt example](libvirt-offline-move-drops-state.md), before their release.

## How it showed

A disabled host had four running domains, and one of them had a checkpoint. None moved, and every command exited with 0.

## Cause

A pin on a host in maintenance refuses the whole cluster. The first remedy exported such a host as disconnected, as the OpenStack driver does, which hid all its domains.

## Fix

The host is in maintenance, and its running domains are not pinned. `migrate` still refuses the one that would lose state, so `apply` moves the others and exits with 3, naming the domain and the reason.

The plan reserves room for that domain, and each night fails on it until its state is removed.

## Tests

`LibvirtExampleTest.disabledHostIsEvacuatedAlthoughOneDomainCannotMove`, in place of a test that required the disconnected host.
