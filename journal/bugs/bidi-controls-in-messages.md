# A name could reorder a line of the terminal

- **Found by** a model that tested the input readers.
- **Symptom.** U+202E in a name reached the summary, warnings and errors.
- **Cause.** `quoteText` replaced only the ISO control characters.
- **Fix.** It also replaces bidirectional embeddings, overrides and isolates, and the Unicode line separators.
- **Test.** `RuleValueTest.controlCharacterDoesNotReachAMessage`.
- **Cost.** None. Files keep the names as they are.
