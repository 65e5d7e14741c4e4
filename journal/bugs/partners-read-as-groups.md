# Names of partners were read as groups

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** With the advised `--column` for `Keep apart from`, db1 and db2, which named each other, shared a host.
- **Cause.** Each VM was alone in a group with the name of the other.
- **Fix.** A group with the name of a VM outside it is refused if it has one member, if the VMs name each other, or if the header names partners.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `commonPartnerIsRefusedUnderAHeaderOfPartners`.
- **Cost.** An unrelated group of one VM with such a name needs `--literal-value`.
