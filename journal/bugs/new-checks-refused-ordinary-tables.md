# Three new checks refused ordinary VM tables

- **Found by** a model that tested the latest refusals.
- **Symptom.** `Disk I/O` was a further disk. Repeated headers or failed formulas in an unread sheet refused a workbook. A table with three decimals was refused for one lightly used resource.
- **Cause.** Any letter was a drive, the unread sheet was held to the rules of a VM table, and each resource was judged alone.
- **Fix.** Drives are C to H. An unread sheet needs no unique headers, and only its names count. A resource that cannot have thousands outweighs the magnitudes of another.
- **Test.** `UnreadDemandsTest`, `OtherSheetsTest`, `ThousandsSeparatorTest`.
- **Cost.** A further disk with a later drive letter is a descriptive column.
