# A second sheet of VMs under `Server` or `ESXi Host` was ignored

- **Found by** a model that tested input files.
- **Symptom.** A host that ran such VMs was powered off with exit status 0.
- **Cause.** The check lacked these headers.
- **Fix.** Both are known. `Server` counts only beside `vCPU`, because a list of assets has the host's model there.
- **Test.** `OtherSheetsTest.uncopiedRulesAndVmsNamedAsNodesAreRefused`.
- **Cost.** Such a sheet of former VMs needs `--empty-value "sheet NAME"` unless its name says so.
