# A `.vbp` item after a comment was dropped

Found by a model that tested the input. With an item count that was too low, `7 7 2 # databases` after a comment line was ignored, and one
host was called optimal for VMs that need three.

**Cause.** Only a line of nothing but digits counted as a further item.

**Fix.** A trailing line is refused if it starts with two integers, or with one that only a comment follows.

**Test.** `RuleValueTest.vbpItemAfterACommentIsRefused`.

**Cost.** None.
