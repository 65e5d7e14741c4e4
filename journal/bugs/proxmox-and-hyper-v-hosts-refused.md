# Standard host exports were refused

- **Found by** a model that tested full exports.
- **Symptom.** Hyper-V hosts were refused for `EnableEnhancedSessionMode`, vSphere hosts for `CryptoState`, and Proxmox nodes for `uptime` or for a `cpu` of 0.1.
- **Cause.** The first three were unknown columns. The usage in `cpu` took precedence over `--column cpu=maxcpu`.
- **Fix.** They are known features and attributes, and `maxcpu` is read. The root file systems in `maxdisk` are not planned if the guests exceed them.
- **Test.** `HostSettingsTest`.
- **Cost.** Root file systems that could hold all guests are still planned as their storage.
