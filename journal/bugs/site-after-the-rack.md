# A site after the rack was ignored

- **Found by** a model that tested hosts files.
- **Symptom.** VMs moved between `Rack 1 Tokyo` and `Rack 1 Osaka`, with exit status 0. `Physical location` and `Standort` had no effect.
- **Cause.** A location was cut at its rack.
- **Fix.** `RackPositions` removes only what it understands as a position: a rack with its name, a code such as `U12`, a side such as `top`. Any other word counts as the site.
- **Test.** `KnownInputIssueTest.sitesAfterARackAreRefused`, `HostSheetsTest.columnThatMayRestrictAHostIsRefused`.
- **Cost.** A remark after a rack needs `--hosts-ignore-column`.
