# A cluster refused an input above 56 MiB

- **Found by** a model that submitted the largest documented inputs to a cluster.
- **Symptom.** 250,000 VMs with 16 resources and UUIDs as names ended with exit status 2, whatever the leader's heap.
- **Cause.** A definition was one message and one blob, and that input takes 63 to 71 MiB when compressed.
- **Fix.** A larger definition names its attachment as blobs of 4 MiB. The client streams them, the leader checks them against those names and stores them with the run in one
  command, and `fetch` reads them as any other blobs. We kept the derived demands in `instance.json`: results identify it by its hash, and long names alone can exceed the limit.
- **Test.** `LargeDefinitionTest`.
- **Cost.** One more call in the protocol. A master or a client of 0.8.0 cannot fetch such a run. Every definition that 0.8.0 accepted keeps its form.

On three masters of one machine, with the heaps of the manual (48 times the CSV file for a master), these were searched until their deadlines, fetched and verified:

| Input | CSV | Master | Client | Rounds | Result |
|---|---|---|---|---|---|
| 250,000 VMs, 16 resources, UUIDs | 41 MiB | 1,945 MiB | 5 GiB | 16 | Exit status 5, since two slots did not finish the moves in 400 s |
| 68,000 VMs, 48 samples, UUIDs | 24 MiB | 1,145 MiB | 2 GiB | 18 | The same, in 300 s |

That rule covered the stored input, but not always the driver, which may take half of the heap. The first input also failed on masters of 1,250 MiB, which is 20 times its stored size. 250,000 VMs with five resources and short names (15 MiB) retained 430 MiB, where the rule allows 350.
Decoding the problem once for both phases has left 350 MiB, and on masters of 820 MiB that input was searched, fetched and verified like the two above.
[A later fix](driver-exceeds-the-documented-heap.md) left 96 MiB.
