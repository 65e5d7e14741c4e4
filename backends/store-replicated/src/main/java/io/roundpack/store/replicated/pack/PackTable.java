package io.roundpack.store.replicated.pack;

import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import io.roundpack.store.replicated.pack.SegmentFile.StoredEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The location of each pack on this master's disk, and the files that hold removed packs. Thread-safe. */
final class PackTable {
    private final Map<Long, Map<PackId, PackLocation>> packsByRun = new HashMap<>();
    private final Map<Path, Usage> usageByFile = new HashMap<>();
    private final Map<Path, Usage> filesWithGarbage = new HashMap<>();
    private final Set<PackKey> damagedPacks = new HashSet<>();
    private Set<Long> writtenRunNumbers = new HashSet<>();
    private Set<Long> damagedRunNumbers = new HashSet<>();

    private static final class Usage {
        /** Has a run's number once for each of its packs that was ever in the file. */
        private final List<Long> runNumbers = new ArrayList<>(1);

        private long liveBytes;
    }

    /** Makes {@code entry} the copy of its pack that is read. An earlier copy becomes garbage. */
    synchronized void putEntry(StoredEntry entry) {
        addUsage(entry);
        PackLocation previous = packsByRun
                .computeIfAbsent(entry.runNumber(), runNumber -> new HashMap<>())
                .put(entry.id(), entry.location());
        if (previous != null) {
            releaseLocation(previous);
        }
        writtenRunNumbers.add(entry.runNumber());
    }

    /** Records a copy that is not read. */
    synchronized void addGarbage(StoredEntry entry) {
        addUsage(entry);
        releaseLocation(entry.location());
    }

    synchronized void removePack(long runNumber, PackId id) {
        Map<PackId, PackLocation> packs = packsByRun.get(runNumber);
        PackLocation location = packs == null ? null : packs.remove(id);
        if (packs != null && location != null) {
            releaseLocation(location);
            damagedPacks.remove(new PackKey(runNumber, id));
            packsByRun.remove(runNumber, Map.<PackId, PackLocation>of());
        }
    }

    synchronized Optional<PackLocation> findLocation(long runNumber, PackId id) {
        return Optional.ofNullable(packsByRun.get(runNumber)).map(packs -> packs.get(id));
    }

    /** Has no effect if the pack has been moved since. Returns whether the pack counted as intact before. */
    synchronized boolean markDamaged(StoredEntry entry) {
        if (!findLocation(entry.runNumber(), entry.id()).equals(Optional.of(entry.location()))) {
            return false;
        }
        damagedRunNumbers.add(entry.runNumber());
        return damagedPacks.add(new PackKey(entry.runNumber(), entry.id()));
    }

    synchronized void markIntact(long runNumber, PackId id) {
        damagedPacks.remove(new PackKey(runNumber, id));
    }

    /** Returns whether the pack is stored, and not known to be damaged. */
    synchronized boolean holdsPack(long runNumber, PackId id) {
        return findLocation(runNumber, id).isPresent() && !damagedPacks.contains(new PackKey(runNumber, id));
    }

    synchronized boolean isEmpty() {
        return packsByRun.isEmpty();
    }

    /** Returns the runs in which a damaged pack was found since the last call. */
    synchronized Set<Long> drainDamagedRunNumbers() {
        Set<Long> runNumbers = damagedRunNumbers;
        damagedRunNumbers = new HashSet<>();
        return runNumbers;
    }

    /** Makes compaction delete {@code file}, after it has moved the packs that are listed in it. */
    synchronized void addGarbageFile(Path file) {
        filesWithGarbage.put(file, getUsage(file));
    }

    synchronized List<PackId> listPacks(long runNumber) {
        return List.copyOf(packsByRun.getOrDefault(runNumber, Map.of()).keySet());
    }

    synchronized List<Long> listRunNumbers() {
        return List.copyOf(packsByRun.keySet());
    }

    /** Returns the runs that got a pack since the last call. */
    synchronized Set<Long> drainWrittenRunNumbers() {
        Set<Long> runNumbers = writtenRunNumbers;
        writtenRunNumbers = new HashSet<>();
        return runNumbers;
    }

    /** Returns the files that hold removed packs, those that are cheapest to compact first. */
    synchronized List<Path> listFilesWithGarbage() {
        return filesWithGarbage.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().liveBytes))
                .map(Map.Entry::getKey)
                .toList();
    }

    synchronized List<StoredEntry> listLiveEntries(Path file) {
        List<StoredEntry> entries = new ArrayList<>();
        for (long runNumber : Set.copyOf(usageByFile.getOrDefault(file, new Usage()).runNumbers)) {
            packsByRun.getOrDefault(runNumber, Map.of()).forEach((id, location) -> {
                if (location.file().equals(file)) {
                    entries.add(new StoredEntry(runNumber, id, location));
                }
            });
        }
        return entries;
    }

    synchronized void removeFile(Path file) {
        usageByFile.remove(file);
        filesWithGarbage.remove(file);
    }

    private void addUsage(StoredEntry entry) {
        Usage usage = getUsage(entry.location().file());
        usage.runNumbers.add(entry.runNumber());
        usage.liveBytes += entry.location().maxLength();
    }

    private void releaseLocation(PackLocation location) {
        Usage usage = getUsage(location.file());
        usage.liveBytes -= location.maxLength();
        filesWithGarbage.put(location.file(), usage);
    }

    private Usage getUsage(Path file) {
        return usageByFile.computeIfAbsent(file, unused -> new Usage());
    }
}
