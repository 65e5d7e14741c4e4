package io.roundpack.model.input;

import static com.google.common.collect.ImmutableSetMultimap.toImmutableSetMultimap;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares the Location or City of new VMs with that of their hosts. In a VM table, such a column may also name a folder. */
final class HostLocations {
    private static final Pattern FILE_PATH = Pattern.compile("^[/\\[]|\\\\");
    private static final Pattern DATACENTER_ABBREVIATION = Pattern.compile("dc");
    private static final Pattern ROOM =
            Pattern.compile("(?i)\\b(?:(?:server|data) )?(room|hall|floor|cage|suite)(?:[- ]0*(\\d+|\\p{L}\\d*))?\\b");
    private static final Pattern ANY_SITE = Pattern.compile("(?i)any(where| site| location)?");
    private static final Pattern ON_PREMISES = Pattern.compile("(?i)\\bon[- ]?prem(ises?)?\\b");
    private static final Pattern WORD = Pattern.compile("\\p{L}+|\\d+");

    /** A VM that is only said to be on premises may go to any site, but such a host is not known to be at a named one. */
    private static final Site UNNAMED_PREMISES = new Site(Set.of("on premises"));

    /** The words of a location, without its rack and room. */
    private record Site(Set<String> words) {
        /** A site matches a more precise one, as "Tokyo" does "Tokyo DC1". */
        boolean matchesAny(Set<Site> sites) {
            return sites.contains(this)
                    || sites.stream()
                            .anyMatch(other -> other.words.containsAll(words) || words.containsAll(other.words));
        }
    }

    /** The rows are the hosts' names, and the columns are normalized headers. */
    private final HashBasedTable<String, String, String> locationTable = HashBasedTable.create();

    void addHosts(Table table, List<Optional<String>> names) {
        for (List<Cell> cells : listColumns(table)) {
            String key = RuleColumns.normalizeText(cells.get(0).column());
            Streams.forEachPair(
                    names.stream(),
                    cells.stream(),
                    (name, cell) -> locationTable.put(name.orElseThrow(), key, cell.text()));
        }
    }

    /** {@link HostAttributes} compares the columns that always name a site. */
    static boolean isLocationHeader(String header) {
        return HostZones.isLocationHeader(header)
                || HeaderKeys.identifiesObject(DATACENTER_ABBREVIATION, header)
                || (RuleColumns.identifiesCluster(header) && !RuleColumns.isClusterHeader(header));
    }

    /** Returns the columns of locations, whether they were read or not. */
    static List<List<Cell>> listColumns(Table table) {
        return table.selectRows(row -> true).listUnusedColumns(HostLocations::isLocationHeader);
    }

    /** Returns the unused columns of a table of hosts that name a site, which {@link NextHostsCsv} must repeat. */
    static List<List<Cell>> listRetainedColumns(Table table, ReadOptions options) {
        return table
                .listUnusedColumns(header -> isLocationHeader(header) && !RuleColumns.isIgnored(header, options))
                .stream()
                .filter(cells -> cells.stream()
                        .map(Cell::text)
                        .anyMatch(text -> parseSite(text).isPresent()
                                || isUnnamedPremises(text)
                                || !parseRooms(Stream.of(text)).isEmpty()))
                .toList();
    }

    /** Returns the locations, by header, of a host that is added to {@code hosts}. */
    static Map<String, String> findSharedCells(List<HostRecord> hosts, ReadOptions options) {
        return hosts.stream()
                .filter(host -> host.state().acceptsVms())
                .flatMap(host -> host.platformCells().entrySet().stream())
                .filter(cell -> isLocationHeader(cell.getKey())
                        && HostZones.findSiteKey(cell.getValue(), options).isPresent())
                .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (first, second) -> first));
    }

    /** Returns nothing for a rack or a room alone, or for a path, which is the location of a VM's files. */
    private static Optional<Site> parseSite(String text) {
        if (LabelChecker.isPlaceholder(text)
                || ANY_SITE.matcher(text).matches()
                || FILE_PATH.matcher(text).find()) {
            return Optional.empty();
        }
        String name = ON_PREMISES
                .matcher(ROOM.matcher(RackPositions.removePosition(text)).replaceAll(" "))
                .replaceAll(" ");
        return Optional.of(WORD.matcher(name.toLowerCase(Locale.ROOT))
                        .results()
                        .map(MatchResult::group)
                        .collect(toSet()))
                .filter(words -> !words.isEmpty())
                .map(Site::new);
    }

    private static boolean isUnnamedPremises(String text) {
        return ON_PREMISES.matcher(text).find() && parseSite(text).isEmpty();
    }

    /** Returns the ids of the rooms by their kind, such as "2" under "hall". */
    private static SetMultimap<String, String> parseRooms(Stream<String> texts) {
        return texts.flatMap(text -> ROOM.matcher(text.toLowerCase(Locale.ROOT)).results())
                .filter(room -> room.group(2) != null)
                .collect(toImmutableSetMultimap(room -> room.group(1), room -> room.group(2)));
    }

    /** Returns one of {@code newCells} that names another site than that of the cluster with these {@code hosts} and {@code runningCells}. */
    Optional<Cell> findOtherSite(String header, List<Cell> newCells, List<Cell> runningCells, List<Host> hosts) {
        String key = RuleColumns.normalizeText(header);
        Set<String> hostTexts = hosts.stream()
                .filter(Host::acceptsVms)
                .flatMap(host -> Stream.ofNullable(locationTable.get(host.name(), key)))
                .collect(toSet());
        return findOtherName(header, newCells, runningCells, hostTexts)
                .or(() -> findOtherRoom(newCells, runningCells, hostTexts));
    }

    /** Compares only the kinds of room that the hosts name. */
    private static Optional<Cell> findOtherRoom(List<Cell> newCells, List<Cell> runningCells, Set<String> hostTexts) {
        Set<String> kinds = parseRooms(hostTexts.stream()).keySet();
        SetMultimap<String, String> knownRooms = parseRooms(
                Stream.concat(hostTexts.stream(), runningCells.stream().map(Cell::text)));
        return newCells.stream()
                .filter(cell -> parseRooms(Stream.of(cell.text())).entries().stream()
                        .anyMatch(room -> kinds.contains(room.getKey())
                                && !knownRooms.entries().contains(room)))
                .findFirst();
    }

    private static Optional<Cell> findOtherName(
            String header, List<Cell> newCells, List<Cell> runningCells, Set<String> hostTexts) {
        Set<Site> hostSites = hostTexts.stream()
                .flatMap(text -> isUnnamedPremises(text) ? Stream.of(UNNAMED_PREMISES) : parseSite(text).stream())
                .collect(toSet());
        List<Site> runningSites = runningCells.stream()
                .flatMap(cell -> parseSite(cell.text()).stream())
                .toList();
        Set<Site> distinctSites = Set.copyOf(runningSites);
        // The running VMs show whether the column names sites: by agreeing with their hosts, or with each other.
        boolean agreesWithHosts = !hostSites.isEmpty()
                && 2
                                * runningSites.stream()
                                        .filter(site -> site.matchesAny(hostSites))
                                        .count()
                        >= runningSites.size();
        boolean isConstant =
                runningSites.size() > 1 && distinctSites.size() == 1 && HostDividers.isBoundaryHeader(header);
        if (!agreesWithHosts && !isConstant) {
            return Optional.empty();
        }
        Set<Site> knownSites = Sets.union(hostSites, distinctSites);
        return newCells.stream()
                .filter(cell -> !(knownSites.equals(Set.of(UNNAMED_PREMISES))
                        && ON_PREMISES.matcher(cell.text()).find()))
                .filter(cell -> parseSite(cell.text())
                        .filter(site -> !site.matchesAny(knownSites))
                        .isPresent())
                .findFirst();
    }
}
