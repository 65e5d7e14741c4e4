# A mapped header gave the hosts its unit

- **Found by** a model that tested the columns of both files.
- **Symptom.** With `--column "memory=RAM (GB)"`, a host of 65536 MB was planned as 65,536 GB, with exit status 0.
- **Cause.** A plain capacity takes the unit of a header that an option spells out. The check of the hosts' magnitude then saw a unit and was skipped, and the hosts file was converted to another, guessed unit.
- **Fix.** That check now depends on whether the hosts file states a unit. If it does, its numbers are converted to the unit of the header.
- **Test.** `SharedResourcesTest.mappedHeaderDoesNotGiveTheHostsItsUnit`, `capacityIsConvertedToTheUnitOfAMappedHeader`.
- **Cost.** Hosts with 1,000 times the size of the largest VM need `--hosts-unit`.
