# A unit in a currency format was ignored

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** A cell that showed `4 TB` through the format `0 [$TB]` was 4 beside a plain 100.
- **Cause.** Only quoted and escaped text of a format was searched for a unit.
- **Fix.** The symbol of a currency is searched too.
- **Test.** `HandwrittenTableTest.unitInACurrencyFormatIsCompared`.
- **Cost.** None known.
