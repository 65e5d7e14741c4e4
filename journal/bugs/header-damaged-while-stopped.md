# A header that was damaged while its master was stopped cost the pack

Found by a model that tested the store.

## How it showed

One byte changed in the header of a pack while a single master was stopped. It then reported the intact pack as lost, and `fetch` exited with 1. Compaction of that segment would have deleted the pack.

## Cause

A start found a pack only by its header. [The earlier fix](damaged-pack-header-not-scrubbed.md) needed the location that a running master has in memory.

## Fix

A start searches the bytes between intact entries for packs, and checks each against its own index. The log names every retained pack by the hash of that index, so the first comparison with the complete log
adopts those that are missing. No field of the damaged header is trusted. Compaction skips their segments until then, and the first scrub rewrites the headers.

## Tests

`PackHeaderFaultTest`; `packIsRecoveredAfterARestartOnlyIfTheDamagedByteIsInItsHeader` and `compactionKeepsAPackWithoutAHeaderUntilTheLogHasNamedIt` in `PackStoreTest`.

## Cost

A start reads the damaged or torn parts of a segment twice, up to 64 MiB of each.
