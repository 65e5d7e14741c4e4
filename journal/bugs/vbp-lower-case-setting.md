# Text after the items of a .vbp file was ignored

- **Found by** a model that tested full exports.
- **Symptom.** `binary{1};` kept no copies apart, and `7,7,2` after a comment was dropped.
- **Cause.** Settings were matched in upper case, and items only with spaces.
- **Fix.** `BINARY` and `VTYPE` are read in any case, and a line of numbers with commas is refused.
- **Test.** `VbpFormatTest`.
- **Cost.** None known.
