# A column with the UUIDs of the hosts was not read, nor a site that the files disagree on

- **Found by** a model that tested the fixed input readers.
- **Symptom.** With `host_uuid` or `resident-on` in place of `current_host`, loaded hosts were powered off. So they were with a column of failed formulas. New VMs of the datacenter East went to hosts
  in West. A column `Guest Hostname` was refused without cause.
- **Cause.** `HostColumns` knew only the hosts' names, and no column of one file was compared with the other file.
- **Fix.** Without current hosts, `HostAttributes` compares every unused VM column with the hosts file's columns of unique identifiers, and the sites of both files.
  It also refuses a column that has only failed formulas. `HostColumns` exempts the guest's name.
- **Test.** `HostColumnsTest`.
- **Cost.** Such files need `--column current_host=HEADER` or `--ignore-column`.
