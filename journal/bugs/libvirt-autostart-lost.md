# libvirt: a moved domain lost its autostart flag

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

The domain stayed down after the next reboot of its new host.

## Cause

The flag is a link on the host, and no part of the definition.

## Fix

The driver sets it on the target once the source no longer has the domain, also after a migration that ended with an error. If that fails, it reports an unknown outcome and names the flag.

## Tests

`LibvirtExampleTest.movedDomainKeepsItsAutostart`.
