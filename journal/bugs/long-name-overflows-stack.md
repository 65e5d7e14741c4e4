# A name above the length limit ended in `StackOverflowError`

- **Found by** a model that tested the input readers.
- **Symptom.** A name of 20,001 characters of the form `1.1.1` gave exit status 1 and a stack trace.
- **Cause.** The length error was only recorded, and a repeated group in `VmNames.SERIAL` then recursed once for each number.
- **Fix.** The repetition is possessive, which Java matches in a loop.
- **Test.** `LongCellTest`.
- **Cost.** None.
