# A caption of one word became a host

- **Found by** a model that fixed the captions of hosts files.
- **Symptom.** In a list of bare names, `Spares`, `[prod]` and `Rack1` got VMs, with exit status 0.
- **Cause.** Only a space, or the lack of values that other rows have, marked a caption.
- **Fix.** A bare name without a VM is also refused if it has brackets or a colon, if it names a group and precedes another kind of name, or if it has no number among numbered hosts.
  A last row heads nothing, so it must also differ in its case.
- **Test.** `HostSheetsTest.captionIsNoHost`, `hostWithoutValuesOrWithASpaceIsAccepted`.
- **Cost.** An idle host such as `master` above `node1` and `node2` needs `--literal-value`.
- **No fix is possible** for an unknown word among unnumbered names: `Zeus`, `Olymp`, `Hera` is, byte for byte, a clean list of three hosts.
  `KnownInputIssueTest.captionOfAnUnknownWordAmongUnnumberedNamesIsRefused` is expected to fail.
