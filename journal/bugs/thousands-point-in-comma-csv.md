# A point for thousands was read as a decimal point

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** In a comma-delimited file, `131.072` under `Memory (MiB)` was 131 MiB, and a host was overfilled.
- **Cause.** The delimiter fixed the decimal mark before the test for usual sizes.
- **Fix.** If no cell shows the mark, a column of megabytes is refused when most of its fractions would be multiples of 128. They are not read as thousands, because 131.072 MB is also 125 MiB.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** Such a file needs `--decimal-mark`.
