# The reserve ignored the size of the next plan, and the last result spent its margin

- **Found by** a model that read why [an earlier round is published](../staged-result.md#when-the-last-round-is-lost).
- **Symptom.** The result was that of an earlier round, although the last round had ended in time.
- **Cause.** After round 0, a staging's time predicted the next output unchanged, even if it had no moves and the next plan would move every VM. And a last result without a round of moves
  searched for fewer moves until exactly one predicted output remained, so any delay lost the round.
- **Fix.** The prediction grows with the share of the VMs that the next plan moves, up to twice the time. That share is 1 while the last round has no plan. A round that is not staged searches for fewer moves only while two outputs still fit.
- **Test.** `StagingScheduleTest.aLaterOutputGrowsWithTheMovesOfItsPlan` and `StagedResultTest.onlyARoundThatIsStagedSpendsItsMarginOnFewerMoves`.
- **Cost.** A run whose staged plan has few moves ends its search for hosts up to one and a half outputs earlier.
