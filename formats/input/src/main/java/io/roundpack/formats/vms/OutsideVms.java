package io.roundpack.formats.vms;

import static io.roundpack.formats.table.LabelChecker.computeWordKey;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The members of groups that run on a host which is not planned, as after a filter on the host or the cluster. */
public final class OutsideVms {
    private final Binding binding;
    private final Map<Integer, Row> rowsByNumber = new HashMap<>();
    private final Map<String, HostsFile.ListedHost> hostsByKey = new HashMap<>();
    private final List<UnplannedVm> spreadMembers = new ArrayList<>();
    private final ListMultimap<String, UnplannedVm> membersByAffinityKey = ArrayListMultimap.create();

    /** The errors of those rows are not reported, because a filter is also the remedy for a faulty row. */
    OutsideVms(Table allRows, IntPredicate isOutside, Binding binding, HostsFile hosts) {
        this.binding = binding;
        // Nothing is known of a name that the rows of two filtered hosts share.
        hosts.allHosts()
                .forEach(host -> hostsByKey.merge(
                        host.name().toLowerCase(Locale.ROOT),
                        host,
                        (first, second) ->
                                first.equals(second) ? first : new HostsFile.ListedHost(first.name(), "", "")));
        ReadOptions options = hosts.options().reading();
        Table rows = allRows.selectRows(isOutside::test);
        List<Optional<String>> rowHosts = binding.listHostTexts(rows, options);
        Map<Integer, RuleReader.RowRules> rules = new RuleReader(rows, binding, rowHosts, options, new InputErrors())
                .readRules(hosts.rules()::getGroups, Map.of());
        List<Cell> names = binding.readNames(rows);
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            RuleReader.RowRules rule = rules.get(name.row());
            if (rule == null || (rule.spreadGroups().isEmpty() && rule.affinityGroup() == null)) {
                continue;
            }
            UnplannedVm vm = new UnplannedVm(
                            name.text(),
                            name.row(),
                            UnplannedVm.Kind.IMMOVABLE,
                            rowHosts.get(index).orElse(""),
                            List.of())
                    .withSpreadGroups(rule.spreadGroups());
            spreadMembers.add(vm);
            if (rule.affinityGroup() != null) {
                membersByAffinityKey.put(computeWordKey(rule.affinityGroup()), vm);
            }
        }
        if (!membersByAffinityKey.isEmpty()) {
            allRows.getRows().forEach(row -> rowsByNumber.put(row.number(), row));
        }
    }

    public List<UnplannedVm> listSpreadMembers() {
        return spreadMembers;
    }

    /** Returns the failure domain of any host of the hosts table, or an empty text. */
    public String getFailureDomain(String hostName) {
        return findHost(hostName).map(HostsFile.ListedHost::failureDomain).orElse("");
    }

    /** Returns a member of the affinity group of {@code vm}. Another cluster may have a group of the same name. */
    public Optional<UnplannedVm> findAffinityPartner(Vm vm) {
        return vm.affinityGroup() == null
                ? Optional.empty()
                : membersByAffinityKey.get(computeWordKey(vm.affinityGroup())).stream()
                        .filter(other -> mayShareCluster(
                                readLocation(vm.row(), String.valueOf(vm.currentHost())),
                                readLocation(other.row(), other.host())))
                        .findFirst();
    }

    private Optional<HostsFile.ListedHost> findHost(String name) {
        return Optional.ofNullable(hostsByKey.get(name.toLowerCase(Locale.ROOT)));
    }

    /** Returns the texts that identify the cluster of a row, of which the unknown ones are empty. */
    private List<String> readLocation(int rowNumber, String hostName) {
        Row row = requireNonNull(rowsByNumber.get(rowNumber));
        String cluster = row.getField(binding.findIndex(VmFields.CLUSTER));
        return List.of(
                cluster.isEmpty()
                        ? findHost(hostName).map(HostsFile.ListedHost::cluster).orElse("")
                        : cluster,
                row.getField(binding.findIndex(VmFields.DATACENTER)),
                row.getField(binding.findIndex(VmFields.VCENTER)));
    }

    private static boolean mayShareCluster(List<String> location, List<String> otherLocation) {
        return IntStream.range(0, location.size())
                .allMatch(index -> location.get(index).isEmpty()
                        || otherLocation.get(index).isEmpty()
                        || location.get(index).equalsIgnoreCase(otherLocation.get(index)));
    }
}
