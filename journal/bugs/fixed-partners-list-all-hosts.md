# Group members outside the placement made a run quadratic

Found by a model that tested large inputs with stopped VMs. Release 0.8.0 did not have the fault.

## How it showed

96,000 VMs ran on 8,000 hosts, and 8,000 of them had an anti-affinity partner that was stopped on one of 2,000 hosts that were off.
With the documented heap of 2 GiB, `solve` ran out of memory. With 7 GiB it took 151 s of 60, and `instance.json` had 689 MB.
[The script](../scripts/many_fixed_partners.sh.txt) shows it.

## Cause

The rule "not on these hosts" became a list of the names of all others, for each VM. Four places did that: `FixedPartners`, `StoppedVms`, `FixedMembers` and the new plans of `apply`.

## Fix

Such a set is a bitmap, equal sets are one object, and `instance.json` stores each once. See [the options](../host-bitmaps.md).

## Tests

`ManyFixedPartnersTest` limits the stored size for each kind of partner. `StoppedVmRunTest.bothCheckersReadTheBitmapOfAVmWithAFixedPartner` and `HostNamesTest` check the new form.
