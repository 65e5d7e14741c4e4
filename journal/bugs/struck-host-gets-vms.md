# A host that was struck through got VMs

- **Found by** a model that tested the columns of both files.
- **Symptom.** VMs moved to a host whose row was struck through in a workbook, with exit status 0.
- **Cause.** The workbook library reads no fonts.
- **Fix.** `StruckCells` reads them from the XML, and a usable host with such a name is refused. Conditional formats, colors and a format of only part of a cell's text stay unread.
- **Test.** `StruckHostsTest`.
- **Cost.** A sheet is scanned once more if its workbook has such a style.
