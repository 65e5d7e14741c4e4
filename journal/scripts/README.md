# Scripts of the testers

Models wrote these while they tested. They are records, so nothing maintains, lints or runs them. To use one, copy all to an empty directory without the suffix `.txt`,
make `simulated_platform.py` an executable with a `#!` line, and set `ROUNDPACK` to an installation's launcher. A script that shows a bug exits with 1, and `--control` omits its trigger.

| Script | Purpose |
|---|---|
| `second_majority.py` | Showed that [an empty master joins a replaced one](../bugs/empty-master-adopts-replaced-list.md). `OLD_OPTION=1 NO_PAUSE=1` with `--control` is the second trigger |
| `forgotten_successor.py` and `outdated_record.py`, with `master_cluster.py` | Showed that [a master forgets a successor](../bugs/caller-forgets-the-successor.md), and that [an outdated record stops a serving master](../bugs/outdated-record-stops-a-serving-master.md) |
| `hidden_failed_move.py`, with `harness.py` and `simulated_platform.py` | Showed that a kill hides a move that has failed on its target |
| `queued_cluster.py`, `stopped_night.py`, `begun_journal.py`, with `harness.py` | Showed that [a queued cluster misses its window](../bugs/queued-cluster-misses-its-window.md), that [a stopped `solve` is not resumed](../bugs/nightly-script-does-not-resume-a-stopped-solve.md), which needs a mock of OpenStack, and that [a begun journal is dropped](../bugs/apply-drops-a-journal-of-0.8.0.md) |
| `replaced_result.py`, `refused_cluster.py`, with `harness.py` | Showed that [`resume` strands an `apply`](../bugs/resume-strands-an-unfinished-apply.md), which needs the same mock, and that [a refused cluster blocks it](../bugs/refused-cluster-blocks-a-begun-night.md) |
| `glance_outage.py`, `late_inventory.py`, `unconfirmed_disable.py`, `dry_run_fault.py`, with `harness.py` | Showed four faults in the first versions of fixes to `apply`. The first and the third need that mock |
| `group_restart.py`, `two_pins.py`, `glance_restarts.py`, with `harness.py` | Showed that [the restart check splits groups and pins](../bugs/restart-check-splits-groups-and-pins.md), and that [an outage of Glance drops the restarts](../bugs/glance-outage-drops-the-restarts.md), which needs that mock |
| `contradicting_stopped_vms.sh`, `many_fixed_partners.sh` | Showed that [contradicting stopped VMs are read slowly](../bugs/contradicting-stopped-vms-read-slowly.md), and that [fixed partners list all hosts](../bugs/fixed-partners-list-all-hosts.md) |
| `slow_download.py`, with `test_cluster.py` | Showed that [a slow download restarts](../bugs/slow-download-restarts.md) |
| [`absorbed_failure.sh`](../bugs/outside-partner-hides-absorbed-failure.md), [`long_site_decimals.sh`](../bugs/site-index-rounds-capacities.md), [`pinned_standalone_host.sh`](../bugs/standalone-host-withheld-all-plans.md), [`qualified_ha_cluster.py`](../bugs/rvtools-admission-control-ignored.md), [`restart_check_groups.py`](../bugs/restart-check-splits-groups-and-pins.md), [`restart_check_pins.py`](../bugs/restart-check-splits-groups-and-pins.md), [`filtered_partner.sh`](../bugs/stopped-vm-enters-domain-of-filtered-partner.md) | Showed the linked bugs. Those in Python need `harness.py` |
| `resumed_master.py`, `two_replaced_masters.py`, with `test_cluster.py` | Show that [an outdated record stops a serving master](../bugs/outdated-record-stops-a-serving-master.md) |
| `agent_in_spread_group.py`, with `harness.py` | Shows that such an agent fails the [restart check](../bugs/restart-check-splits-groups-and-pins.md), probably because `RestartCheck` keeps the spread groups |
| `tiny_nights.py` | Showed that [tiny nights starve a run](../bugs/tiny-nights-starve-improvements.md). It needs idle cores: on busy ones its control fails too |
| `earlier_leader.py`, `slow_upload.py` and `damaged_backup_revocations.py`, with `test_cluster.py` and `test_nights.py` | Showed that [an earlier leader continues a later run](../bugs/earlier-leader-continues-a-later-run.md), that [a slow upload restarts](../bugs/slow-upload-restarts.md), and that [a damaged backup loses its revocations](../bugs/damaged-backup-loses-revocations.md). The first needs `ROUNDPACK_080` |
| `deadline_check.py` | Solves seeded inputs of 1,000 to 100,000 VMs with all features, and prints whether each was on time and verifies. It takes the launcher as an argument |
| `load.py`, with `cluster.py`, `shim.c` and `ApiClient.java` | Drives a cluster under faults, and records each request and reply |
| `check_history.py` | Checks that record against the promises |

The other open finds have an expected-failure test with the same input or trigger.
