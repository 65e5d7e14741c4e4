# libvirt: a power-off of unknown outcome counted as failed, and a host that was shutting down as booted

Found by a model that ran `apply` on real libvirt daemons.

## How it showed

`ssh HOST poweroff` exited with 255 after it had taken effect. `apply` enabled the host, and every later export showed it as disconnected. In another night a power-on succeeded at once on a host that was still shutting down, and a VM moved there.

## Cause

The example turned every status into 1, and recorded a power-off only after a success. Any answer of the daemon ended a power-on.

## Fix

A signal, 124 or a status above 127 gives an unknown outcome. The attempt is recorded before the command, and such a host is off once it is unreachable. For five minutes after a power-off, a power-on first waits until the daemon is gone, and repeats its command. A host that has domains loses both records.

## Tests

`LibvirtExampleTest.powerOffKeepsTheOutcomeOfItsCommand`, `powerOnAwaitsTheEndOfAShutdown` and `hostThatWasUsedAfterItsPowerOffIsNotOffOnceItIsUnreachable`.
