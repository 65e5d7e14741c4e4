# A power change overwrote the reason of an operator

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** A host that an operator disabled in Nova during its boot was enabled and got servers.
- **Cause.** `OpenStackDriver` checked the reason before the program, and wrote its own after the boot.
- **Fix.** A power-on writes its reason before the program, and a power-off reads the service again before it writes.
- **Tests.** `OpenStackDriverTest.reasonThatAnOperatorGivesDuringAPowerChangeStays`.
