# A site of two letters was taken for a rack

- **Found by** a model that tested hosts files.
- **Symptom.** VMs moved between `Rack-NY1` and `Rack-LA1`, with exit status 0.
- **Cause.** Two letters and a number after a rack were always its name.
- **Fix.** If the location has no other site, the letters must agree, or all be coordinates of a floor grid, which count from `AA`. Sites that look like such coordinates, as `AT01` and `BE01`, stay open: a clean file has the same text.
- **Test.** `LocationTest.sitesInRackCodesAreRefused`, `racksOfOneSiteAreAccepted`, `KnownInputIssueTest.sitesThatLookLikeGridCoordinatesAreRefused`.
- **Cost.** Racks such as `Rack SR1` and `Rack NW2` need a site or `--hosts-ignore-column`.
