# Keeping a false bound out of the output

## Problem

0.1.0 published a bound of 89 for an instance whose optimum is 87. A repaired certificate had lost a field, the pricing tree
searched an incomplete order, and the driver took the finished tree for a proof. `verify` rejects that run, but nothing ran it.

## Options

| Option | For | Against |
|---|---|---|
| The driver checks each certificate's form before it relies on it | Cheap, and the search goes on | Covers certificates only |
| The driver audits each round before its commit | Nothing false is ever stored | Repeats the merge's work on the leader, inside every round, and cannot help a stored run |
| The client audits each round before it reports it | Covers the whole ledger and old runs, beside the next job | The run can only stop |

We built the first and the third, and did not measure the second. The engine gets the checks as a `CertificateChecker`, so it
still knows nothing of packing. `LedgerAudit` became incremental, so a round is audited once per command.

`status` and `list` on a cluster have no copy of the run. For a run that 0.1.0 started, the leader checks the root certificate
of the last round, which is where that release's fault shows, and withholds the bound if it is malformed.

## What is not covered

A task discards the certificates of the nodes below the root that it closes, so only `verify --full` checks them. The same
holds for a well-formed certificate whose search was wrong.

`MalformedCertificateTest` plants a certificate on each of the four routes to the driver. With the checks off, the three that
arise after round 0 each commit a false proof, which shows that the test reaches them, and no file reports it.
