# Thousands were still read as fractions

- **Found by** a model that tested the readers with inventories of several platforms, and by reading.
- **Symptom.** In a comma-delimited file, `2.317` was a fraction, and so was `2.048` in a stopped row or an agent. A `--decimal-mark` that the hosts file required turned `196,608` MiB of a VM into 196.608. Hosts were overfilled with exit status 0.
- **Cause.** The check knew two patterns of digits, saw only the rows to place, and trusted the option for both files.
- **Fix.** The magnitude decides too: fractions that are all at most 1/1,000 of a host, with three decimals and none below 1, are refused. Every demand that counts is checked, and every row gives evidence for either mark. The option is no evidence if the hosts file is refused without it.
- **Test.** `ThousandsSeparatorTest`, `SheetMistakesTest`.
- **Cost.** True fractions of that form need `--decimal-mark point`, or a fourth decimal if the hosts file needs the option.
