# A caption became a host

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** A VM moved to `Rack A`, `(2 rows)` or `#h3`, with exit status 0.
- **Cause.** A host needs only a name.
- **Fix.** `HostCaptions` refuses a comment, and a row with only a name that is unlike the others, unless a VM runs there.
- **Test.** `HostSheetsTest.captionIsNoHost`.
- **Cost.** An idle host with an unusual name and no values needs `--literal-value`.
- **Not fixed.** A caption of one word in a list of bare names is the same file as one with such a host. [Most are refused now](one-word-caption.md).
