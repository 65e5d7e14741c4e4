package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.ImmutableList;
import io.roundpack.model.Unit;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The resources that most inventories have. The patterns match normalized text. */
enum ResourceFamily {
    CPU(
            "cpu",
            Unit.Kind.CORES,
            "(max|num)?v?cpus?|(cpu)?cores",
            "(?!.*(memory|score)).*(cpu|cores|pro[cz]ess[oe]u?r|threads|kerne|c(oe|\u0153)urs|n[u\u00FA]cleos).*|core(count)?",
            List.of("cpu", "# Cores", "CPU Cores", "cores", "NumCpu", "cpus", "vCPUs")),
    MEMORY(
            "memory",
            Unit.Kind.SIZE,
            "(max)?(mem|memory|ram)([kmgt]i?b)?",
            "(?!.*(gpu|vram)).*(m[e\u00E9]m(?!ber)|arbeitsspeicher).*|(speicher|(total|installed|physical|host|max)?ram)(?!p).*",
            List.of(
                    "memory",
                    "# Memory",
                    "MemoryTotalGB",
                    "MemoryTotalMB",
                    "Memory Size",
                    "Total Memory",
                    "Physical Memory",
                    "Memory Capacity",
                    "ram")),
    STORAGE(
            "disk",
            Unit.Kind.SIZE,
            "(max|local|ephemeral)?(disk|storage)([kmgt]i?b)?",
            "(?!.*(iops|read|write|/s|bps|disks(?!ize|pace)|(disk|datastore)count)).*(disk|storage|datastore|ssd|hdd|nvme|festplatte).*|local\\W?[kmgt]i?b\\W?",
            List.of());

    /** Normalized text has no word boundaries, and "frame" mentions no memory. */
    private static final Pattern RAM_WORD =
            Pattern.compile("(?<!(?i:video|\\bv)[ _-]?)((?<!\\p{L})(?i:ram)|(?<=\\p{Ll})R(AM|am))(?!\\p{Ll}|[AEIOP])");

    private final String resourceName;
    private final Unit.Kind unitKind;
    private final Pattern names;
    private final Pattern mentions;
    private final ImmutableList<String> hostHeaders;

    ResourceFamily(String resourceName, Unit.Kind unitKind, String names, String mentions, List<String> hostHeaders) {
        this.resourceName = resourceName;
        this.unitKind = unitKind;
        this.names = Pattern.compile(names);
        this.mentions = Pattern.compile(mentions);
        this.hostHeaders = ImmutableList.copyOf(hostHeaders);
    }

    /** Returns the family of which {@code name} is a usual name. */
    static Optional<ResourceFamily> findByName(String name) {
        return Stream.of(values())
                .filter(family -> family.names.matcher(normalizeName(name)).matches())
                .findFirst();
    }

    /** Returns the family that a header or the name of a resource mentions. */
    static Optional<ResourceFamily> findByMention(String text) {
        String key = normalizeName(RAM_WORD.matcher(text).replaceAll("memory"));
        return Stream.of(values())
                .filter(family -> family.mentions.matcher(key).matches())
                .findFirst();
    }

    /** As {@link #findByMention}, but also for the words that name a resource only in a table of VMs. */
    static Optional<ResourceFamily> findByDemand(String header) {
        String key = normalizeName(header);
        if (key.matches("(provisioned|used|allocated)space.*|(root|provisioned)\\W?[gt]i?b\\W?")) {
            return Optional.of(STORAGE);
        }
        return key.startsWith("vram") ? Optional.of(MEMORY) : findByMention(header);
    }

    String getResourceName() {
        return resourceName;
    }

    Unit.Kind getUnitKind() {
        return unitKind;
    }

    /** Returns the headers of a hosts file that give the capacity, in the order of preference. */
    List<String> getHostHeaders() {
        return hostHeaders;
    }
}
