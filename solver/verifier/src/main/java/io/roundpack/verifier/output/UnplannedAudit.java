package io.roundpack.verifier.output;

import static io.roundpack.formats.output.PlanCsv.UNPLANNED_FILE_NAME;
import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.FailureDomain;
import io.roundpack.model.HostAction;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks unplanned.csv by the rules of docs/hosts.md. It shares no code with the choice of the actions. An instance of this class serves a
 * run of a release up to 0.8.0, whose relocations are no moves.
 */
public final class UnplannedAudit {
    private static final List<String> HEADER = List.of("name", "kind", "host", "action", "to_host");
    private static final String STAY = "stay";
    private static final String RELOCATE = "relocate";

    private final HostRules rules;
    /** The hosts that are powered off or in maintenance after the last move. */
    private final Set<String> emptiedHosts = new HashSet<>();
    /** The least capacity that is unused when a VM arrives, in the placement or after a restart, at the host's real size and in the resources' units. */
    private final Map<String, BigDecimal[]> residuals = new HashMap<>();
    /** The usable capacity that is left on each spare. It limits only the VMs that are relocated there. */
    private final Map<String, BigDecimal[]> spareResiduals = new HashMap<>();
    /** What each possible target has unused before the first move. */
    private final Map<String, BigDecimal[]> initialResiduals = new HashMap<>();

    /** The members of each group that end on a possible target, by the group's name. */
    private final SetMultimap<String, String> hostsByAffinityGroup = HashMultimap.create();

    private final SetMultimap<String, String> hostsByAntiAffinityGroup = HashMultimap.create();

    /** The hosts that a member of each affinity group leaves. */
    private final SetMultimap<String, String> departureHostsByGroup = HashMultimap.create();

    /** The hosts on which a member of each anti-affinity group arrives. */
    private final SetMultimap<String, String> arrivalHostsByGroup = HashMultimap.create();

    private final SetMultimap<String, FailureDomain> domainsBySpreadGroup = HashMultimap.create();

    /** The domains that a member of each spread group enters. */
    private final SetMultimap<String, FailureDomain> arrivalDomainsByGroup = HashMultimap.create();

    /** The relocated VMs that keep their storage on a host that stays on. */
    private final Set<UnplannedVm> lateVms = new HashSet<>();

    /** The VMs that leave for lack of storage. If there is one, all relocations precede the first move. */
    private List<Row> evictions = List.of();

    /** The targets that have storage only after some moves. */
    private final List<String> storageErrors = new ArrayList<>();

    private record Row(UnplannedVm vm, String action, String target) {}

    /** A placed VM, or a stopped one whose {@code oldHost} is its final {@code host}, because only moves displace others. */
    private record Member(@Nullable String oldHost, String host) {}

    private UnplannedAudit(Plan plan) {
        Workload workload = plan.getWorkload();
        rules = new HostRules(workload);
        emptiedHosts.addAll(plan.listHostsToPowerOff());
        emptiedHosts.addAll(plan.listHosts(HostAction.Kind.MAINTENANCE));
        for (String host : plan.getHostNames()) {
            List<Resource> resources = rules.getResources(host);
            residuals.put(
                    host,
                    resources.stream().map(Resource::computeUsableQuantity).toArray(BigDecimal[]::new));
            initialResiduals.put(
                    host, resources.stream().map(Resource::computeLimitQuantity).toArray(BigDecimal[]::new));
        }
        for (String host : plan.listSpareTargets()) {
            List<Resource> resources = rules.getResources(host);
            spareResiduals.put(
                    host,
                    resources.stream().map(Resource::computeUsableQuantity).toArray(BigDecimal[]::new));
            initialResiduals.put(
                    host, resources.stream().map(Resource::computeLimitQuantity).toArray(BigDecimal[]::new));
        }
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            List<BigDecimal> demands = IntStream.range(0, vm.demands().size())
                    .mapToObj(dimension -> rules.getExactDemand(vm, dimension))
                    .toList();
            subtractDemands(demands, residuals.get(plan.getHostOfVm(vmIndex)));
            subtractDemands(demands, initialResiduals.get(vm.currentHost()));
            addMember(
                    vm.affinityGroup(),
                    vm.antiAffinityGroups(),
                    vm.spreadGroups(),
                    new Member(vm.currentHost(), plan.getHostOfVm(vmIndex)));
        }
        workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                .forEach(vm -> subtractDemands(vm.demands(), initialResiduals.get(vm.host())));
        MigrationReplay.computePeakLoads(plan).forEach((host, loads) -> {
            List<Resource> resources = rules.getResources(host);
            BigDecimal[] finalResidual = residuals.get(host);
            BigDecimal[] residual = new BigDecimal[loads.length];
            Arrays.setAll(residual, dimension -> {
                Resource resource = resources.get(dimension);
                BigDecimal peakResidual = resource.computeLimitQuantity()
                        .subtract(loads[dimension].divide(new BigDecimal(resource.scale())));
                return finalResidual == null ? peakResidual : peakResidual.min(finalResidual[dimension]);
            });
            residuals.put(host, residual);
        });
        RestartAudit.checkRestarts(plan).forEach((host, loads) -> {
            BigDecimal[] leastResidual = residuals.get(host);
            BigDecimal[] residual = new BigDecimal[loads.length];
            Arrays.setAll(residual, dimension -> {
                BigDecimal restartResidual = rules.getResources(host)
                        .get(dimension)
                        .computeLimitQuantity()
                        .subtract(loads[dimension]);
                return leastResidual == null ? restartResidual : restartResidual.min(leastResidual[dimension]);
            });
            residuals.put(host, residual);
        });
    }

    /**
     * Checks {@code content}, the unplanned.csv of {@code plan}, and returns the number of VMs to relocate.
     *
     * @param outcomeName that of result.json; empty for a release before 0.3.0
     * @throws VerificationException if a row is missing, or its action or target does not follow from the plan
     */
    public static int auditFile(Plan plan, byte[] content, String outcomeName) {
        try {
            List<Row> rows = parseRows(plan.getWorkload().getUnplannedVms(), content);
            if (plan.getWorkload().placesStoppedVms()) {
                return checkPlacedRows(plan, rows, outcomeName);
            }
            UnplannedAudit audit = new UnplannedAudit(plan);
            rows.forEach(audit::checkAction);
            // The VMs that stay have the first claim on their host's storage.
            rows.stream().filter(row -> row.action.equals(STAY)).forEach(row -> audit.addVm(row.vm, row.vm.host()));
            List<Row> relocations =
                    rows.stream().filter(row -> row.action.equals(RELOCATE)).toList();
            relocations.forEach(audit::checkReason);
            relocations.forEach(row -> audit.reserveOwnStorage(row.vm));
            audit.evictions =
                    relocations.stream().filter(row -> audit.isEvicted(row.vm)).toList();
            relocations.stream().filter(row -> !row.target.isEmpty()).forEach(row -> audit.addVm(row.vm, row.target));
            audit.checkNoTargets(relocations);
            audit.checkOutcome(relocations, outcomeName);
            return relocations.size();
        } catch (IOException | UncheckedIOException | VerificationException e) {
            throw new VerificationException(e, UNPLANNED_FILE_NAME);
        }
    }

    /**
     * Checks the storage of a plan of a release up to 0.8.0 in every order that its files allow, as {@code verify} does.
     *
     * @throws VerificationException if {@code outcome} allows its execution, and that is unsafe
     */
    public static void auditExecution(Plan plan, MoveSchedule schedule, Outcome outcome) throws IOException {
        String outcomeName = outcome.formatName();
        if (allowsExecution(outcomeName)) {
            byte[] content = PlanCsv.formatUnplannedVms(plan);
            var unused = auditFile(plan, content, outcomeName);
            ScheduleAudit.checkDependencies(
                    plan, schedule, listStoredVms(plan, parseTargets(plan.getWorkload(), content), outcomeName));
        }
    }

    /** Returns, by host, the stopped VMs that are there during all moves. */
    static ListMultimap<String, UnplannedVm> listStoredVms(
            Plan plan, Map<UnplannedVm, String> targets, String outcomeName) {
        boolean relocatesFirst = outcomeName.equals(Outcome.RELOCATION_REQUIRED.formatName());
        return Multimaps.index(
                Iterables.filter(plan.getWorkload().getUnplannedVms(), vm -> vm.kind() == UnplannedVm.Kind.STOPPED),
                vm -> relocatesFirst ? targets.getOrDefault(vm, vm.host()) : vm.host());
    }

    /** Returns the to_host of each row that has one. {@code content} has passed {@link #auditFile}. */
    static Map<UnplannedVm, String> parseTargets(Workload workload, byte[] content) throws IOException {
        Map<UnplannedVm, String> targets = new HashMap<>();
        parseRows(workload.getUnplannedVms(), content).stream()
                .filter(row -> !row.target.isEmpty())
                .forEach(row -> targets.put(row.vm, row.target));
        return targets;
    }

    private static int checkPlacedRows(Plan plan, List<Row> rows, String outcomeName) {
        StoppedVmAudit audit = new StoppedVmAudit(plan);
        for (Row row : rows) {
            StoppedVmAudit.Action expected = audit.deriveAction(row.vm);
            checkCondition(
                    expected.equals(new StoppedVmAudit.Action(row.action, row.target)),
                    "the action of %s must be %s, with the to_host %s",
                    quoteText(row.vm.name()),
                    expected.name(),
                    quoteText(expected.target()));
            checkTarget(row, outcomeName);
        }
        return (int) rows.stream().filter(row -> row.action.equals(RELOCATE)).count();
    }

    /** Returns whether a plan with this outcome may be executed, if only after its relocations. */
    static boolean allowsExecution(String outcomeName) {
        return Stream.of(Outcome.EXECUTABLE, Outcome.CLUSTERS_REFUSED, Outcome.RELOCATION_REQUIRED)
                .anyMatch(outcome -> outcome.formatName().equals(outcomeName));
    }

    private static void checkTarget(Row row, String outcomeName) {
        checkCondition(
                row.vm.kind() != UnplannedVm.Kind.STOPPED
                        || !row.action.equals(RELOCATE)
                        || !row.target.isEmpty()
                        || !allowsExecution(outcomeName),
                "%s must leave its host and has no to_host, which contradicts the outcome %s",
                quoteText(row.vm.name()),
                outcomeName);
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
            case STOPPED -> {
                if (isEmptied) {
                    yield List.of(row.vm.pinned() ? STAY : RELOCATE);
                }
                yield isDisplaced(row.vm) ? List.of(RELOCATE) : List.of(STAY, RELOCATE);
            }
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
                                && !row.vm.pinned()
                                && row.action.equals(RELOCATE)
                                && !row.target.equals(row.vm.host())
                                && initialResiduals.containsKey(row.target)),
                "to_host of %s must be empty or, for a stopped VM to relocate that is not pinned, another host of the placement or a spare",
                name);
    }

    /** Releases up to 0.5.0 chose targets that only the moves free, which does no harm in a plan that is not executed. */
    private void checkOutcome(List<Row> relocations, String outcomeName) {
        boolean allowsEvictions = outcomeName.equals(Outcome.RELOCATION_REQUIRED.formatName());
        if (allowsExecution(outcomeName)) {
            checkCondition(storageErrors.isEmpty(), "%s", Iterables.getFirst(storageErrors, ""));
            for (Row row : evictions) {
                checkCondition(
                        allowsEvictions && !row.target.isEmpty(),
                        "the row of %s, which must leave before the first move, contradicts the outcome %s",
                        quoteText(row.vm.name()),
                        outcomeName);
            }
            relocations.stream()
                    .filter(row -> emptiedHosts.contains(row.vm.host()))
                    .forEach(row -> checkTarget(row, outcomeName));
        }
    }

    private void checkReason(Row row) {
        String host = row.vm.host();
        checkCondition(
                emptiedHosts.contains(host)
                        || isDisplaced(row.vm)
                        || (residuals.containsKey(host) && !hasStorage(row.vm, host)),
                "%s is relocated, but its host has storage for it",
                quoteText(row.vm.name()));
    }

    /** A VM that only its groups displace may leave after the moves, so it keeps its storage if that is left. */
    private void reserveOwnStorage(UnplannedVm vm) {
        if (vm.kind() == UnplannedVm.Kind.STOPPED && !emptiedHosts.contains(vm.host()) && hasStorage(vm, vm.host())) {
            subtractDemands(vm.demands(), residuals.get(vm.host()));
            subtractDemands(vm.demands(), spareResiduals.get(vm.host()));
            lateVms.add(vm);
        }
    }

    /** The hosts are filtered for many VMs at once, because a test of every pair would take the result past its deadline. */
    private void checkNoTargets(List<Row> relocations) {
        List<UnplannedVm> vms = relocations.stream()
                .filter(row -> row.target.isEmpty() && row.vm.kind() == UnplannedVm.Kind.STOPPED && !row.vm.pinned())
                .map(Row::vm)
                .toList();
        List<String> hosts = filterByLeastDemands(initialResiduals.keySet().stream(), vms);
        for (Collection<UnplannedVm> groupVms : Multimaps.index(
                        vms,
                        vm -> Arrays.asList(
                                vm.affinityGroup(), vm.antiAffinityGroups(), vm.spreadGroups(), HostRules.getNeeds(vm)))
                .asMap()
                .values()) {
            UnplannedVm firstVm = groupVms.iterator().next();
            List<String> allowedHosts =
                    filterByLeastDemands(hosts.stream().filter(host -> allowsHost(firstVm, host)), groupVms);
            for (UnplannedVm vm : groupVms) {
                checkCondition(
                        allowedHosts.stream().noneMatch(host -> !host.equals(vm.host()) && hasStorage(vm, host)),
                        "%s has no to_host, but a host has storage for it",
                        quoteText(vm.name()));
            }
        }
    }

    /** Returns those of {@code hosts} that have the least demand of {@code vms} free in each dimension. */
    private List<String> filterByLeastDemands(Stream<String> hosts, Collection<UnplannedVm> vms) {
        return vms.stream()
                .map(UnplannedVm::demands)
                .reduce((first, second) -> Streams.zip(first.stream(), second.stream(), BigDecimal::min)
                        .toList())
                .map(demands -> hosts.filter(host -> fitsResidual(demands, residuals.get(host))
                                && fitsResidual(demands, initialResiduals.get(host)))
                        .toList())
                .orElse(List.of());
    }

    /** Agents are reserved for on every host, and the plan adds nothing to a host without a residual. */
    private void addVm(UnplannedVm vm, String host) {
        if (vm.kind() == UnplannedVm.Kind.STOPPED && initialResiduals.containsKey(host)) {
            checkCondition(
                    host.equals(vm.host()) || allowsHost(vm, host),
                    "to_host %s violates a group, the required_labels or the allowed_hosts of %s",
                    quoteText(host),
                    quoteText(vm.name()));
            addMember(vm.affinityGroup(), vm.antiAffinityGroups(), vm.spreadGroups(), new Member(host, host));
        }
        if (vm.kind() == UnplannedVm.Kind.STOPPED) {
            if (!hasStorage(vm, host)) {
                storageErrors.add("host " + quoteText(host) + " has no storage left for " + quoteText(vm.name()));
                checkCondition(hasStorage(vm, host, false), "%s", Iterables.getLast(storageErrors));
            }
            subtractDemands(vm.demands(), residuals.get(host));
            subtractDemands(vm.demands(), spareResiduals.get(host));
            if (arrivesFirst(vm, host)) {
                subtractDemands(vm.demands(), initialResiduals.get(host));
            }
        }
    }

    private void addMember(
            @Nullable String affinityGroup, List<String> antiAffinityGroups, Set<String> spreadGroups, Member member) {
        for (String group : spreadGroups) {
            FailureDomain domain = rules.getDomain(member.host);
            domainsBySpreadGroup.put(group, domain);
            if (member.oldHost == null || !domain.equals(rules.getDomain(member.oldHost))) {
                arrivalDomainsByGroup.put(group, domain);
            }
        }
        if (affinityGroup != null) {
            hostsByAffinityGroup.put(affinityGroup, member.host);
        }
        antiAffinityGroups.forEach(group -> hostsByAntiAffinityGroup.put(group, member.host));
        if (!member.host.equals(member.oldHost)) {
            antiAffinityGroups.forEach(group -> arrivalHostsByGroup.put(group, member.host));
            if (affinityGroup != null && member.oldHost != null) {
                departureHostsByGroup.put(affinityGroup, member.oldHost);
            }
        }
    }

    /** Returns whether a VM of its affinity group leaves its host, one of an anti-affinity group arrives there, or one of a spread group enters its domain. */
    private boolean isDisplaced(UnplannedVm vm) {
        return departureHostsByGroup.containsEntry(vm.affinityGroup(), vm.host())
                || vm.antiAffinityGroups().stream()
                        .anyMatch(group -> arrivalHostsByGroup.containsEntry(group, vm.host()))
                || vm.spreadGroups().stream()
                        .anyMatch(group -> arrivalDomainsByGroup.containsEntry(group, rules.getDomain(vm.host())));
    }

    private boolean allowsHost(UnplannedVm vm, String host) {
        return rules.findViolatedRule(HostRules.getNeeds(vm), host).isEmpty()
                && (!hostsByAffinityGroup.containsKey(vm.affinityGroup())
                        || hostsByAffinityGroup.containsEntry(vm.affinityGroup(), host))
                && vm.antiAffinityGroups().stream()
                        .noneMatch(group -> hostsByAntiAffinityGroup.containsEntry(group, host))
                && vm.spreadGroups().stream()
                        .noneMatch(group -> domainsBySpreadGroup.containsEntry(group, rules.getDomain(host)));
    }

    private boolean isEvicted(UnplannedVm relocatedVm) {
        return !emptiedHosts.contains(relocatedVm.host()) && !lateVms.contains(relocatedVm);
    }

    /** The files give a relocation no earliest time. */
    private static boolean arrivesFirst(UnplannedVm vm, String host) {
        return !host.equals(vm.host());
    }

    private boolean hasStorage(UnplannedVm vm, String host) {
        return hasStorage(vm, host, arrivesFirst(vm, host));
    }

    private boolean hasStorage(UnplannedVm vm, String host, boolean arrivesFirst) {
        return fitsResidual(vm.demands(), residuals.get(host))
                && (host.equals(vm.host()) || fitsResidual(vm.demands(), spareResiduals.get(host)))
                && (!arrivesFirst || fitsResidual(vm.demands(), requireNonNull(initialResiduals.get(host))));
    }

    private static boolean fitsResidual(List<BigDecimal> demands, BigDecimal @Nullable [] residual) {
        return residual == null
                || IntStream.range(0, residual.length)
                        .filter(dimension -> demands.get(dimension).signum() > 0)
                        .allMatch(dimension -> demands.get(dimension).compareTo(residual[dimension]) <= 0);
    }

    private static void subtractDemands(List<BigDecimal> demands, BigDecimal @Nullable [] residual) {
        for (int dimension = 0; residual != null && dimension < residual.length; dimension++) {
            residual[dimension] = residual[dimension].subtract(demands.get(dimension));
        }
    }
}
