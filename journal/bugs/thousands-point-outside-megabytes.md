# A thousands point was a decimal point outside megabytes

- **Found by** a model that tested the latest changes of the input readers.
- **Symptom.** `131.072` without a unit, or `2.048` GB, was read as a fraction in a comma-delimited file. A host was overfilled with exit status 0.
- **Cause.** The check applied only to megabytes.
- **Fix.** In any unit, a column is refused if most fractions are multiples of 128 that fit a host without their point. So is `1.500` beside `500`, which no decimal format writes.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** True fractions of this form need `--decimal-mark point`. Thousands with neither sign, such as `2.317`, still cannot be told from fractions.
