# Units in number formats were dropped

Found by a model that tested the input. Cells that displayed `500 GiB` and `2.0 TiB` were the demands 500 and 2.

**Cause.** A format's literals were removed before it was classified.

**Fix.** A row keeps the word that each format displays. `FormatUnits` refuses a column of demands or capacities whose formats differ in it,
or contradict the column's unit.

**Test.** `WorkbookValueTest.numberFormatWithAnotherUnitIsRefused` and `numberFormatThatAgreesWithItsColumnIsAccepted`.

**Not done.** Appending the unit to each number, as a CSV export does, would refuse the ordinary sheet with one format and a plain `--host`.

**Cost.** A column without a unit in which only some cells display one is refused.
