package io.roundpack.model.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the columns of both files that divide the hosts under any header, because each VM has the value of its host. */
record SharedDividers(List<String> hostNames, VmColumns vmColumns, ReadOptions options) {
    private static final Pattern ANY_PART = Pattern.compile("(?i)shared|spare|any|all");
    private static final List<List<String>> SYNONYMS = List.of(
            List.of("prod", "prd", "production"),
            List.of("test", "tst", "testing"),
            List.of("dev", "development"),
            List.of("stage", "stg", "staging"));

    /** Returns whether the column {@code header} of the hosts file {@code table} divides its hosts, so that a filter on it selects among them. */
    static boolean isDivider(Table table, String nameHeader, String header, VmColumns vmColumns, ReadOptions options) {
        SharedDividers dividers =
                new SharedDividers(Lists.transform(table.readFilterColumn(nameHeader), Cell::text), vmColumns, options);
        return table
                .listUnusedColumns(text ->
                        OptionValues.containsName(List.of(header), text) && !RuleColumns.isIgnored(text, options))
                .stream()
                .anyMatch(dividers::dividesHosts);
    }

    /** {@code cells} is a column of the hosts file, with one cell for each of {@code hostNames}. */
    boolean dividesHosts(List<Cell> cells) {
        String header = cells.get(0).column();
        if (HostDividers.isDetailHeader(header) || HostZones.isLocationHeader(header)) {
            return false;
        }
        Predicate<String> isPart = createPartPredicate(header);
        Map<String, String> partByHost = new HashMap<>();
        Streams.forEachPair(hostNames.stream(), cells.stream(), (name, cell) -> {
            if (isPart.test(cell.text())) {
                partByHost.put(LabelChecker.computeKey(name), LabelChecker.computeKey(cell.text()));
            }
        });
        return mayNameParts(partByHost)
                && OptionValues.containsName(vmColumns.listOtherHeaders(), header)
                && agreesWithVms(header, partByHost);
    }

    /** Returns the test of whether a host's text under {@code header} names a part. A word such as "shared" does only if a VM has it too. */
    Predicate<String> createPartPredicate(String header) {
        Supplier<Set<String>> vmKeys =
                Suppliers.memoize(() -> OptionValues.containsName(vmColumns.listOtherHeaders(), header)
                        ? vmColumns.readTexts(header).stream()
                                .map(LabelChecker::computeKey)
                                .collect(toSet())
                        : Set.of());
        return text -> hasValue(text)
                && (!ANY_PART.matcher(text).matches() || vmKeys.get().contains(LabelChecker.computeKey(text)));
    }

    /** Returns the function that gives the parts in a host's text as the VMs spell them: prod for "Production", and both for "prod;test". */
    Function<String, List<String>> createPartResolver(String header) {
        Map<String, String> vmTextsByKey = new HashMap<>();
        vmColumns.readTexts(header).stream()
                .distinct()
                .forEach(text -> vmTextsByKey.putIfAbsent(LabelChecker.computeKey(text), text));
        return text -> vmTextsByKey.containsKey(LabelChecker.computeKey(text))
                ? List.of(text)
                : LabelReader.LIST_SPLITTER
                        .splitToStream(text)
                        .map(entry -> findVmSpelling(LabelChecker.computeKey(entry), vmTextsByKey)
                                .orElse(entry))
                        .toList();
    }

    private static Optional<String> findVmSpelling(String key, Map<String, String> vmTextsByKey) {
        return Stream.concat(
                        Stream.of(key),
                        SYNONYMS.stream().filter(words -> words.contains(key)).flatMap(List::stream))
                .flatMap(word -> Stream.ofNullable(vmTextsByKey.get(word)))
                .findFirst();
    }

    /** Returns the function that gives the key of the part in a text of {@code cells}, or none if its host serves the parts of all others. */
    Function<String, Optional<String>> createPartFinder(List<Cell> cells) {
        Predicate<String> isPart = createPartPredicate(cells.get(0).column());
        Function<String, List<String>> resolver =
                createPartResolver(cells.get(0).column());
        Map<String, Set<String>> keysByText = Maps.toMap(
                cells.stream().map(Cell::text).filter(isPart).toList(),
                text -> new TreeSet<>(Lists.transform(resolver.apply(text), LabelChecker::computeKey)));
        Set<String> allKeys = keysByText.values().stream().flatMap(Set::stream).collect(toSet());
        Set<String> occupiedHosts =
                vmColumns.readCurrentHosts().stream().map(HostStems::getKey).collect(toSet());
        // The VMs of such a host may belong to any of its parts.
        Set<String> occupiedTexts = IntStream.range(0, cells.size())
                .filter(index -> occupiedHosts.contains(HostStems.getKey(hostNames.get(index))))
                .mapToObj(index -> cells.get(index).text())
                .collect(toSet());
        return text -> Optional.ofNullable(keysByText.get(text))
                .filter(keys -> !keys.equals(allKeys) || occupiedTexts.contains(text))
                .map(Set::toString);
    }

    private boolean hasValue(String text) {
        return !LabelChecker.isEmpty(text, options) && !LabelChecker.isPlaceholder(text);
    }

    /** Quantities, flags, states and the identifiers of single hosts name no parts. */
    private static boolean mayNameParts(Map<String, String> partByHost) {
        Set<String> parts = Set.copyOf(partByHost.values());
        boolean identifiesHosts = parts.size() == partByHost.size()
                && (parts.size() > HostDividers.MAX_SINGLE_HOST_PART_COUNT
                        || parts.stream().allMatch(part -> part.chars().anyMatch(Character::isDigit))
                        || partByHost.entrySet().stream()
                                .allMatch(entry -> entry.getValue().contains(entry.getKey())));
        return parts.size() > 1
                && !identifiesHosts
                && !parts.stream()
                        .allMatch(part -> QuantityText.isQuantity(part)
                                || HostHints.parseFlag(part).isPresent()
                                || HostStates.findState(part) != null
                                || VmState.parseState(part) != VmState.UNKNOWN);
    }

    /** Most VMs on these hosts must have their host's value, and none another. If there are none, most VMs must have some host's value. */
    private boolean agreesWithVms(String header, Map<String, String> partByHost) {
        List<String> hosts = vmColumns.readCurrentHosts();
        List<String> texts = vmColumns.readTexts(header);
        Set<String> parts = Set.copyOf(partByHost.values());
        int hostedCount = 0;
        int hostedMatchCount = 0;
        int otherMatchCount = 0;
        for (int index = 0; index < texts.size(); index++) {
            String hostPart = partByHost.get(LabelChecker.computeKey(hosts.get(index)));
            String part = LabelChecker.computeKey(texts.get(index));
            if (hostPart == null) {
                otherMatchCount += parts.contains(part) ? 1 : 0;
                continue;
            }
            hostedCount++;
            if (part.equals(hostPart)) {
                hostedMatchCount++;
            } else if (hasValue(texts.get(index))) {
                return false;
            }
        }
        return hostedCount > 0 ? 2 * hostedMatchCount > hostedCount : 2 * otherMatchCount > texts.size();
    }
}
