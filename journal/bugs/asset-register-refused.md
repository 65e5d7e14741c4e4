# Hosts files from an asset register were refused

- **Found by** a model that tested the readers with nightly exports.
- **Symptom.** `Status` = `In use`, `Production` or `Live`, and the date of a contract under `Maintenance End`, gave exit status 2.
- **Cause.** The states were unknown, and any value under that header closed its host.
- **Fix.** In a column of states these words mean on, unless another host is `Available` or `Ready`. The date is that of a contract if each of several hosts has one.
- **Test.** `QualifiedHeadersTest`.
- **Cost.** A file in which all hosts are in maintenance, and which says so only by these dates, is accepted.
