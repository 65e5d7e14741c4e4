# libvirt: a stopped domain moved without its TPM or its saved memory

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

`apply` exited with 0. A stopped domain's TPM state was on neither host. A domain with a managed save image booted anew on its target, and after a move back the old image was restored over newer disks.

## Cause

The example took every inactive domain for a mere definition. `virsh migrate --offline --undefinesource` copies no file, deletes the TPM's state, and skips libvirt's check for local disks.

## Fix

A stopped domain moves only if its definition names nothing of its host: no TPM, UEFI variables, device or file system, and only network disks or files in a pool of a shared type that the target has too.
A managed save image, a snapshot or a checkpoint pins any domain. The inventory has the column `pinned`, and `migrate` repeats the test.

It costs hosts: a stopped domain on an NFS mount that libvirt knows only as a pool of the type `dir` is pinned, since nothing shows that the mount is shared. An inventory needs two more calls of virsh for each host, and one for each stopped domain.

A second model found three stopped domains that moved and then could not start: one with a local backing image, which an inactive definition omits, one whose secret the target lacked, and one whose pool had another server there. All three are now checked.

## Tests

`LibvirtExampleTest.domainWhoseStateWouldStayBehindIsPinnedAndNotMoved`, `domainWhoseStateFollowsItIsMoved` and `stoppedDomainDoesNotMoveToAHostWithoutItsPool`.
