# The spec of an input with many labels exceeded one message

- **Found by** a model that checked which documented inputs exceed the limit of 56 MiB on a blob.
- **Symptom.** 24,000 VMs each required 4 of 24 labels, on 8,000 hosts that all differ. Those 2 MB of CSV took 200 MiB on a cluster, of which about half was the spec. No message holds that, whatever the heap.
- **Cause.** The spec lists the host types of each restriction, at two bytes each.
- **Fix.** If the lists have over 2^22 entries in all, each dense one is a bitmap. That spec has 10 MB, and the input was searched on a cluster, fetched and verified. Smaller problems keep their bytes.
- **Test.** `LargeRestrictionsTest`.
- **Cost.** A new field, which only runs of the format that 0.8.0 refuses can have.

**Still open.** Both forms grow with restrictions times host types, so the limit now falls at about 470 million pairs. And `instance.json` has 273 MB
for this input, or 97 MiB when compressed. So a master needs 1.7 GiB for it, far more than the manual's 48 times the CSV files. A smaller one refuses it with exit status 2.
`LabelledInputSizeTest` shows it. The bitmaps that the file has for fixed partners would shrink its `restrictions` too, but to about 10 MiB, not to the 6 that the manual allows. That was not tried.

Without restrictions, the largest spec that we could build has 52.0 MiB: 250,000 VMs with 16 resources, 16 groups each and current hosts, in a file of 60.6 MiB.
The largest blob of a round with 250,000 VMs was under 2 MB.
