# The advised headroom let moves use a host's reservation

- **Found by** a model that tested inventories.
- **Symptom.** `reserved_host_memory_mb` was refused with the advice to pass `--headroom`. With that, a move took a host to 256 of its 240 GiB. The safe `--host memory=240GiB` was refused.
- **Cause.** Headroom limits only the final placement.
- **Fix.** The host's size must leave the reservation free, and the message gives that size. Headroom counts only if no VM has a current host.
- **Test.** `HostSettingsTest.onlyALowerHostSizeKeepsMovesOutOfAReservation`.
- **Cost.** A command that followed the advice of 0.4.0 needs the lower `--host`.
