# A host's count of VMs under a Japanese header was not read

- **Found by** a model that tested the columns of both files.
- **Symptom.** A host with 12 VMs under `VM数`, which the VM table lacked, was powered off with exit status 0.
- **Cause.** The header was unknown.
- **Fix.** It is a count.
- **Test.** `SharedResourcesTest.countOfVmsUnderAJapaneseHeaderIsCompared`.
- **Cost.** `verify --input` of an earlier run with that column reports a difference.
