package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.files.PlanCsv.UNPLANNED_FILE_NAME;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks unplanned.csv by the rules of docs/fleets.md. It shares no code with the choice of the actions. */
public final class UnplannedAudit {
    private static final List<String> HEADER = List.of("name", "kind", "host", "action", "to_host");
    private static final String STAY = "stay";
    private static final String RELOCATE = "relocate";

    /** The hosts that are powered off or in maintenance after the last move. */
    private final Set<String> emptiedHosts = new HashSet<>();
    /** The unused usable capacity of each host of the placement, at its real size and in the resources' units. */
    private final Map<String, BigDecimal[]> residuals = new HashMap<>();

    private record Row(UnplannedVm vm, String action, String target) {}

    private UnplannedAudit(Plan plan) {
        Workload workload = plan.getWorkload();
        emptiedHosts.addAll(plan.listHosts(HostAction.Kind.POWER_OFF));
        emptiedHosts.addAll(plan.listHosts(HostAction.Kind.MAINTENANCE));
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            BigDecimal[] residual = residuals.computeIfAbsent(
                    plan.getHostOfVm(vmIndex),
                    host -> workload.getHostResources(host).stream()
                            .map(Resource::computeUsableQuantity)
                            .toArray(BigDecimal[]::new));
            List<Long> demands = workload.getVms().get(vmIndex).demands();
            Arrays.setAll(
                    residual,
                    dimension -> residual[dimension].subtract(workload.getResources()
                            .get(dimension)
                            .toQuantity(BigInteger.valueOf(demands.get(dimension)))));
        }
    }

    /**
     * Checks {@code content}, the unplanned.csv of {@code plan}, and returns the number of VMs to relocate.
     *
     * @throws VerificationException if a row is missing, or its action or target does not follow from the plan
     */
    public static int auditFile(Plan plan, byte[] content) {
        try {
            List<Row> rows = parseRows(plan.getWorkload().getUnplannedVms(), content);
            UnplannedAudit audit = new UnplannedAudit(plan);
            rows.forEach(audit::checkAction);
            // The VMs that stay have the first claim on their host's storage.
            rows.stream().filter(row -> row.action.equals(STAY)).forEach(row -> audit.addVm(row.vm, row.vm.host()));
            List<Row> relocations =
                    rows.stream().filter(row -> row.action.equals(RELOCATE)).toList();
            relocations.forEach(audit::checkReason);
            relocations.stream().filter(row -> !row.target.isEmpty()).forEach(row -> audit.addVm(row.vm, row.target));
            relocations.stream().filter(row -> row.target.isEmpty()).forEach(row -> audit.checkNoTarget(row.vm));
            return relocations.size();
        } catch (IOException | UncheckedIOException | VerificationException e) {
            throw new VerificationException(e, UNPLANNED_FILE_NAME);
        }
    }

    private static List<Row> parseRows(List<UnplannedVm> vms, byte[] content) throws IOException {
        List<List<String>> table = PlanCsv.parseTable(content);
        checkCondition(
                table.size() == vms.size() + 1 && table.get(0).equals(HEADER),
                "it must have the header %s and %d rows",
                String.join(",", HEADER),
                vms.size());
        return IntStream.range(0, vms.size())
                .mapToObj(index -> {
                    UnplannedVm vm = vms.get(index);
                    List<String> cells = table.get(index + 1);
                    List<String> expected =
                            List.of(vm.name(), Ascii.toLowerCase(vm.kind().name()), vm.host());
                    checkCondition(
                            cells.size() == HEADER.size()
                                    && cells.subList(0, expected.size()).equals(expected),
                            "row %d must have %d cells and start with %s",
                            index + 2,
                            HEADER.size(),
                            quoteText(String.join(",", expected)));
                    return new Row(vm, cells.get(3), cells.get(4));
                })
                .toList();
    }

    private void checkAction(Row row) {
        boolean isEmptied = emptiedHosts.contains(row.vm.host());
        List<String> actions = switch (row.vm.kind()) {
            case AGENT, FINISHED -> List.of(isEmptied ? "stop" : STAY);
            case IMMOVABLE -> List.of(isEmptied ? RELOCATE : STAY);
            case STOPPED -> isEmptied ? List.of(RELOCATE) : List.of(STAY, RELOCATE);
        };
        String name = quoteText(row.vm.name());
        checkCondition(
                actions.contains(row.action),
                "the action of %s is %s, expected %s",
                name,
                quoteText(row.action),
                String.join(" or ", actions));
        checkCondition(
                row.target.isEmpty()
                        || (row.vm.kind() == UnplannedVm.Kind.STOPPED
                                && row.action.equals(RELOCATE)
                                && residuals.containsKey(row.target)),
                "to_host of %s must be empty or, for a stopped VM to relocate, a host of the placement",
                name);
    }

    private void checkReason(Row row) {
        String host = row.vm.host();
        checkCondition(
                emptiedHosts.contains(host) || (residuals.containsKey(host) && !hasStorage(row.vm, host)),
                "%s is relocated, but its host has storage for it",
                quoteText(row.vm.name()));
    }

    private void checkNoTarget(UnplannedVm vm) {
        checkCondition(
                vm.kind() != UnplannedVm.Kind.STOPPED
                        || residuals.keySet().stream().noneMatch(host -> hasStorage(vm, host)),
                "%s has no to_host, but a host has storage for it",
                quoteText(vm.name()));
    }

    /** Agents are reserved for on every host, and the plan adds nothing to a host outside the placement. */
    private void addVm(UnplannedVm vm, String host) {
        BigDecimal[] residual = residuals.get(host);
        if (vm.kind() == UnplannedVm.Kind.STOPPED && residual != null) {
            checkCondition(
                    hasStorage(vm, host), "host %s has no storage left for %s", quoteText(host), quoteText(vm.name()));
            Arrays.setAll(
                    residual,
                    dimension -> residual[dimension].subtract(vm.demands().get(dimension)));
        }
    }

    private boolean hasStorage(UnplannedVm vm, String host) {
        BigDecimal[] residual = requireNonNull(residuals.get(host));
        return IntStream.range(0, residual.length)
                .allMatch(dimension -> vm.demands().get(dimension).compareTo(residual[dimension]) <= 0);
    }
}
