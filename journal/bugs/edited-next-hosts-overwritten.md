# `resume` and `fetch` undid an edit of `next-hosts.csv`

- **Found by** a model that tested the repair of damaged plan files.
- **Cause.** That repair took every difference for damage, although the manual tells users to edit this file. The totals of several clusters had always replaced it.
- **Fix.** While the plan is unchanged, the file is written again only if it is missing, empty or ends within a row of its original content.
- **Test.** `ResultRetentionTest.aResumeWithTheSamePlanKeepsAnEditOfTheNextHosts`.
- **Cost.** A truncation at the end of a row looks like an edit, and only `verify` reports it.
