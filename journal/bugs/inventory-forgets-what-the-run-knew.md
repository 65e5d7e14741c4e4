# An inventory was read without what the run had established

- **Found by** a model that tested the clients of release 0.8.0.
- **Symptoms.** Without any fault, `apply` stopped once it had emptied a host whose cluster only its rows showed, took an emptied host with a system VM for disconnected, refused an RVTools run with a reservation, and skipped every move to a host that used none of a VM's datastores.
- **Cause.** Each inventory was read as a new input. It has no sheets, and the moves remove the rows from which the reader draws its conclusions.
- **Fix.** `RunFacts` gives an observation the clusters, derived resources, reservations and VMs of the run. The run does not store its system VMs, so an observation counts the hosts without rows toward the three that such a conclusion needs.
- **Tests.** `ObservationTest`.
- **Cost.** A VM that has moved to another datastore since the export keeps the allowed hosts of the run.
