# `verify --input` rejected a correct run of 0.3.0

**Found by** a model that tested the fixes of the readers.

**How it showed.** For an input that this release reads differently, such as one with a stopped VM's `scratch_gb`, `verify --input` exited with 1.
The manual promises a check of the hash and a warning for a run of an earlier release.

**Cause.** `TaskCode.RELEASE_BY_VERSION` lacked the code version of 0.3.0. Each release has to add its predecessor.

**Fix.** The entry was added.

**Test.** `StoredRelease030Test.anInputThatIsNowReadDifferentlyIsCheckedByItsHashWithAWarning`.

**Cost.** None.
