# A capacity written as a product was not read

- **Found by** a model that tested hosts files.
- **Symptom.** The notes `64 GB x2` and `only 2 x 64 GB RAM` left a host at 256 GB.
- **Cause.** A quantity beside a factor counted as a part, and the product was not computed.
- **Fix.** The product is compared if it follows a restricting word, or if the note only lists modules of a usual size.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** The note `2 x 32 GB` for boot cards needs `--hosts-ignore-column`.
