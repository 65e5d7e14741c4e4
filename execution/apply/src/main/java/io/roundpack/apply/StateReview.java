package io.roundpack.apply;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ListMultimap;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares a cluster's state with its plan, before the first action and after the last. */
record StateReview(HostClusterState state, History history, MoveQueue queue) {
    /** Returns why {@code plan} is not one for this platform. */
    Optional<String> findMismatch(Plan plan, ListMultimap<String, VmRow> storedRows) {
        List<String> missingHosts = plan.listHostActions().stream()
                .filter(action -> action.kind() != HostAction.Kind.OFF && action.kind() != HostAction.Kind.UNCHANGED)
                .map(HostAction::hostName)
                .filter(host -> state.findHost(host).isEmpty())
                .map(BadInputException::quoteText)
                .toList();
        if (!missingHosts.isEmpty()) {
            return Optional.of(
                    "The plan has hosts that the cluster's inventory lacks: " + joinEntries(missingHosts) + ".");
        }
        return findVmMismatch(storedRows);
    }

    /** The part of {@link #findMismatch} that still applies once hosts have been powered off. */
    Optional<String> findVmMismatch(ListMultimap<String, VmRow> storedRows) {
        return storedRows.values().stream().anyMatch(row -> row.host != null)
                        && storedRows.keySet().stream()
                                .allMatch(id -> state.listRows(id).isEmpty())
                ? Optional.of("The inventory has none of the plan's VMs.")
                : Optional.empty();
    }

    String describeChanges(ListMultimap<String, VmRow> storedRows) {
        List<VmRow> plannedRows =
                storedRows.values().stream().filter(row -> row.host != null).toList();
        long goneCount = plannedRows.stream()
                .filter(row -> state.listRows(row.id).isEmpty())
                .count();
        long unmovedCount = plannedRows.stream()
                .filter(row -> state.isOnHost(row.id, String.valueOf(row.host)))
                .count();
        return "VMs since the run's input: "
                + state.rows.stream()
                        .filter(row -> !storedRows.containsKey(row.id))
                        .count() + " new, " + goneCount
                + " gone, " + (plannedRows.size() - goneCount - unmovedCount) + " on another host.";
    }

    /** Returns the moves that are undone or of unknown outcome, and the headroom that repairs have used. */
    List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>();
        for (History.FaultyArrival arrival : history.faultyArrivals.values()) {
            problems.add(new Problem(
                    "Check the VM of: " + arrival.move().formatText() + ". " + arrival.detail()
                            + " Then delete apply/failures/" + FailureFiles.formatName(arrival.move())
                            + ", if it exists.",
                    false));
        }
        for (Migration move : history.unknownMoves.values()) {
            problems.add(new Problem(
                    "The outcome is unknown of: " + move.formatText() + ". " + history.getLastError(move.vmId()),
                    false));
        }
        for (PlannedMove move : queue.listUndoneMoves()) {
            String detail = queue.getDetail(move);
            problems.add(new Problem(
                    ("Not done: " + move.action().formatText() + ". " + detail).strip(),
                    !detail.equals(MoveDispatcher.WINDOW_OBSTACLE)));
        }
        history.repairTargets.stream()
                .filter(host -> MoveCheck.isOverloaded(state, host))
                .forEach(host -> problems.add(new Problem(
                        "Host " + quoteText(host) + " uses its headroom to keep an affinity_group together.", true)));
        return problems;
    }

    /** Returns the actions that are given up, which explain an unmet goal. */
    List<Problem> listCauses() {
        return Stream.concat(
                        history.listFailedVms().stream()
                                .filter(vmId -> !state.listRows(vmId).isEmpty())
                                .map(vmId ->
                                        "VM " + quoteText(vmId) + " cannot be moved. " + history.getLastError(vmId)),
                        history.listFailedChanges().stream()
                                .map(change ->
                                        "Given up: " + change.formatText() + ". " + history.getLastError(change)))
                .map(text -> new Problem(text, false))
                .toList();
    }
}
