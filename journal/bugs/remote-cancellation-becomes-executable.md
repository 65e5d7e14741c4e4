# A run that an operator had cancelled was rewritten as `executable`

- **Found by** a model that tested how results are written again.
- **Symptom.** `fetch --max-gap` exited with 0 if a client of 0.2.0 had written the result. The fix in `fetch-turns-own-cancellation-into-remote.md` introduced this.
- **Cause.** Releases before 0.3.0 stored one stop for every cancellation, and it equals the present one for Ctrl-C.
- **Fix.** A rewrite takes the stop of such a result from the cluster.
- **Test.** `ResultRetentionTest.aCancellationWithoutARecordedOriginIsNotRewrittenAsAnOwnOne`.
- **Second case.** A plain `fetch` kept such a result, and exited with 0. It now writes it again (`aPlainFetchReportsARemoteCancellationOfAnEarlierRelease`, which failed before).
- **Cost.** Their results of Ctrl-C also become `cancelled` in a `fetch`. No record distinguishes the two, and this error executes no plan.
