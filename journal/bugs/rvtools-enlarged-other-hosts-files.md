# Under `--rvtools`, a host of 255.631 GiB had 255,631 GiB

- **Found by** a model that tested inventories.
- **Symptom.** Beside a hosts file from PowerCLI, 384 GiB of VMs shared a host of 256, with exit status 0.
- **Cause.** RVTools has only whole numbers, so a point separates thousands. That rule applied to every column of any hosts file.
- **Fix.** It applies only to sizes in MiB or a smaller unit.
- **Test.** `HostSheetsTest.onlyMebibytesHaveTheThousandsPointOfRvTools`.
- **Cost.** `1,024` GiB is as ambiguous with `--rvtools` as without.
