# Titles and descriptions were refused

- **Found by** a model that tested the latest changes of the input readers.
- **Symptom.** `Number of VMs:` or `Host capacity` above the header, `Reboot required` with only `no` and empty cells, and `32Gb FC` refused correct files.
- **Cause.** Any word counted as a host, and any caption as a name once a VM had a space. An empty flag was the opposite of the filled ones. Gigabits counted as gigabytes.
- **Fix.** A labelled row without a host of the table is no VM. A false flag of a pending action restricts nothing. `Gb` is a link's speed if its number, next word or header says so.
- **Test.** `SheetMistakesTest.similarSheetIsAccepted` and `descriptiveHostColumnIsAccepted`; `restrictiveHostColumnIsRefused` guards the other side.
- **Cost.** Memory described only as `100Gb` is not noticed.
