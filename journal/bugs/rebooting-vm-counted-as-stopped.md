# A rebooting VM counted as stopped

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** The memory of an instance with `HARD_REBOOT` and the power state `Shutdown` was given to other VMs.
- **Cause.** Only a running state contradicted the power column.
- **Fix.** A state of starting or rebooting contradicts it too, and so does Proxmox's `hastate` of `started`.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** An export that catches such a moment is refused.
