# The failure of a listener's last call was only logged

- **Found by** a model that tested the Java API.
- **Symptom.** A listener threw in its last call, and `solve` returned an executable result.
- **Cause.** The listener has its own thread, and its failure counted only while the search had no stop reason.
- **Fix.** After waiting for the listener, `Run.solve` and `FleetRun.solve` return the result as failed. The files never wait for a listener, so they keep the search's stop reason.
- **Test.** `BlockedListenerTest.aListenerThatThrowsAfterTheResultIsWrittenFailsTheReturnedResult`.
