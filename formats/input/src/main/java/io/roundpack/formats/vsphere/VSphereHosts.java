package io.roundpack.formats.vsphere;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.hosts.HostRows;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.vsphere.VSphereVms.Needs;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides to which hosts vSphere can migrate a VM. Where the export states nothing about a host, the VMs that it runs are the evidence. */
public final class VSphereHosts {
    /** The sequences of EVC modes, in which each has the CPU features of those before it. AMD's later modes lack 3DNow!. */
    private static final List<List<String>> EVC_MODES = List.of(
            List.of(
                    ("intel-merom intel-penryn intel-nehalem intel-westmere intel-sandybridge intel-ivybridge intel-haswell"
                                    + " intel-broadwell intel-skylake intel-cascadelake intel-icelake intel-sapphirerapids")
                            .split(" ", -1)),
            List.of("amd-rev-e", "amd-rev-f", "amd-greyhound"),
            List.of("amd-greyhound-no3dnow", "amd-greyhound"),
            List.of(("amd-greyhound-no3dnow amd-bulldozer amd-piledriver amd-steamroller"
                            + " amd-zen amd-zen2 amd-zen3 amd-zen4")
                    .split(" ", -1)));

    /** The latest hardware version of each release of ESXi, whose version x.y.z is the number xyz. */
    private static final NavigableMap<Integer, Integer> HARDWARE_VERSIONS =
            ImmutableSortedMap.<Integer, Integer>naturalOrder()
                    .put(0, 0)
                    .put(400, 7)
                    .put(500, 8)
                    .put(510, 9)
                    .put(550, 10)
                    .put(600, 11)
                    .put(650, 13)
                    .put(670, 14)
                    .put(700, 17)
                    .put(701, 18)
                    .put(702, 19)
                    .put(800, 20)
                    .put(802, 21)
                    .put(900, 22)
                    .buildOrThrow();

    private static final Pattern ESX_VERSION = Pattern.compile("(?<![\\d.])(\\d)\\.(\\d)(?:\\.(\\d))?");
    private static final Pattern CPU_VENDOR = Pattern.compile("(?i)(intel|xeon)|amd|epyc|opteron");

    /** A stretched vSAN cluster has two fault domains, its sites. More are racks. */
    private static final int STRETCHED_DOMAIN_COUNT = 2;

    private static final class Platform {
        /** The mode that it runs in, or else its maximum. */
        List<String> evcModes = List.of();

        String esxVersion = "";
        int release;
        String vendor = "";
        String faultDomain = "";
        boolean lacksVmotion;
        final Set<String> runningModes = new HashSet<>();
        int runningHardwareVersion;
    }

    private final VSphereVms vms;
    private final Map<String, Platform> platforms = new HashMap<>();

    public VSphereHosts(Optional<HostRows> hosts, VSphereVms vms) {
        this.vms = vms;
        hosts.ifPresent(this::addHosts);
        for (Needs needs : vms.listNeeds()) {
            if (needs.isRunning) {
                Platform platform = getPlatform(needs.host);
                platform.runningModes.add(needs.evcMode);
                platform.runningHardwareVersion = Math.max(platform.runningHardwareVersion, needs.hardwareVersion);
            }
        }
    }

    private void addHosts(HostRows hosts) {
        List<List<Cell>> evcModes = hosts.readCells(HostFields.EVC_MODE);
        List<String> esxVersions = hosts.readTexts(HostFields.ESX_VERSION);
        List<String> cpuModels = hosts.readTexts(HostFields.CPU_MODEL);
        List<String> faultDomains = hosts.readTexts(HostFields.VSAN_FAULT_DOMAIN);
        List<Boolean> lacksVmotion = hosts.matchValue(HostFields.VMOTION, "false");
        for (int index = 0; index < evcModes.size(); index++) {
            Platform platform = getPlatform(hosts.listNames().get(index));
            List<Cell> currentModes = evcModes.get(index).stream()
                    .filter(cell -> cell.column().contains("Current"))
                    .toList();
            platform.evcModes =
                    Lists.transform(currentModes.isEmpty() ? evcModes.get(index) : currentModes, Cell::text);
            platform.esxVersion = esxVersions.get(index);
            platform.release = parseRelease(platform.esxVersion);
            Matcher vendor = CPU_VENDOR.matcher(cpuModels.get(index));
            platform.vendor = !vendor.find() ? cpuModels.get(index) : vendor.group(1) == null ? "amd" : "intel";
            platform.faultDomain = faultDomains.get(index);
            platform.lacksVmotion = lacksVmotion.get(index);
        }
    }

    private Platform getPlatform(String host) {
        return platforms.computeIfAbsent(host, name -> new Platform());
    }

    /** Returns those of {@code clusterHosts} that can run the VM, which include its own. */
    List<String> listCompatibleHosts(Needs needs, Collection<String> clusterHosts) {
        Map<String, Predicate<String>> conditions = createConditions(needs, clusterHosts);
        return clusterHosts.stream()
                .filter(host -> host.equals(needs.host)
                        || Iterables.all(conditions.values(), condition -> condition.test(host)))
                .toList();
    }

    /** Names the conditions that some of {@code targets} do not meet. */
    String describeObstacles(Needs needs, Collection<String> clusterHosts, Collection<String> targets) {
        return String.join(
                " or ",
                Maps.filterValues(
                                createConditions(needs, clusterHosts),
                                condition -> !targets.stream().allMatch(condition))
                        .keySet());
    }

    /** Returns the tests of a target's name, each under a text for messages. */
    private Map<String, Predicate<String>> createConditions(Needs needs, Collection<String> clusterHosts) {
        List<Platform> cluster = clusterHosts.stream().map(this::getPlatform).toList();
        boolean statesVersions = cluster.stream().anyMatch(platform -> !platform.esxVersion.isEmpty());
        boolean isStretched = cluster.stream()
                        .map(platform -> platform.faultDomain)
                        .filter(domain -> !domain.isEmpty())
                        .distinct()
                        .count()
                == STRETCHED_DOMAIN_COUNT;
        Platform source = getPlatform(needs.host);
        return ImmutableMap.of(
                "a host without vMotion",
                host -> !needs.isRunning || !(source.lacksVmotion || getPlatform(host).lacksVmotion),
                "the CPU's vendor or EVC mode",
                host -> !(needs.isRunning || needs.isSuspended) || supportsCpu(needs, source, getPlatform(host)),
                "its hardware version",
                host -> !statesVersions || supportsHardware(needs, source, getPlatform(host)),
                "its site in a stretched cluster",
                host -> !isStretched || source.faultDomain.equals(getPlatform(host).faultDomain),
                "a datastore or a network",
                host -> needs.isInRun
                        || needs.sharedObjects.stream().allMatch(object -> vms.hasObject(host, object, needs.host)));
    }

    private static boolean supportsCpu(Needs needs, Platform source, Platform target) {
        if (!(source.vendor.isEmpty() || target.vendor.isEmpty() || source.vendor.equals(target.vendor))) {
            return false;
        }
        // A VM without a mode of its own may use all features that its host exposes.
        List<String> requiredModes = needs.evcMode.isEmpty() ? source.evcModes : List.of(needs.evcMode);
        Predicate<String> suffices = mode -> requiredModes.stream().anyMatch(required -> includesMode(mode, required));
        return requiredModes.isEmpty()
                || (target.evcModes.isEmpty()
                        ? target.runningModes.stream().anyMatch(suffices)
                        : target.evcModes.stream().allMatch(suffices));
    }

    /** A mode that {@link #EVC_MODES} lacks is known to include only itself. */
    private static boolean includesMode(String mode, String required) {
        String key = mode.toLowerCase(Locale.ROOT);
        String requiredKey = required.toLowerCase(Locale.ROOT);
        return key.equals(requiredKey)
                || EVC_MODES.stream()
                        .anyMatch(modes ->
                                modes.contains(requiredKey) && modes.indexOf(key) > modes.indexOf(requiredKey));
    }

    private static boolean supportsHardware(Needs needs, Platform source, Platform target) {
        int release = target.release;
        int sourceRelease = source.release;
        // The updates of 6.7 have one number, and differ in their hardware versions.
        boolean isAsRecent =
                sourceRelease > 0 && (release > sourceRelease || target.esxVersion.equals(source.esxVersion));
        return isAsRecent
                || (needs.hardwareVersion == 0
                        ? release >= sourceRelease
                        : needs.hardwareVersion
                                <= Math.max(
                                        target.runningHardwareVersion,
                                        requireNonNull(HARDWARE_VERSIONS.floorEntry(release))
                                                .getValue()));
    }

    /** Returns 703 for "VMware ESXi 7.0.3 build-1", and 0 for a text without a version. */
    private static int parseRelease(String text) {
        Matcher version = ESX_VERSION.matcher(text);
        return version.find()
                ? Integer.parseInt(version.group(1) + version.group(2) + requireNonNullElse(version.group(3), "0"))
                : 0;
    }
}
