package io.roundpack.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The packs of one run, one per file. Thread-safe; other processes may add packs at any time. */
public final class PackDirectory implements BlobIndex.PackSource {
    private final Path directory;
    private final BlobIndex blobs = new BlobIndex(this);

    /** The first write creates {@code directory}. */
    public PackDirectory(Path directory) {
        this.directory = directory;
    }

    @Override
    public List<PackId> listPacks() throws IOException {
        return listFileNames(PackId::isPackName).stream().map(PackId::parseName).toList();
    }

    @Override
    public PackLocation locatePack(PackId id) {
        return PackLocation.ofFile(getFile(id));
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    BlobIndex getBlobs() {
        return blobs;
    }

    /** Stores {@code pack} durably, replacing a copy that may be damaged. */
    void writePack(Pack pack) throws IOException {
        AtomicFiles.createDirectories(directory);
        AtomicFiles.writeFile(getFile(pack.id()), pack.content());
        blobs.indexPack(pack.id());
    }

    /** Deletes the packs of epochs before {@code currentEpoch} that no commit retains. */
    void collectPacks(long currentEpoch, Set<PackId> retainedPacks) throws IOException {
        for (PackId id : listPacks()) {
            if (id.isCollectable(currentEpoch, retainedPacks)) {
                blobs.removePack(id);
                Files.deleteIfExists(getFile(id));
            }
        }
    }

    /** Deletes what interrupted writes left behind. A write that is in progress fails. */
    void deleteTemporaryFiles() throws IOException {
        for (String name : listFileNames(candidate -> candidate.endsWith(AtomicFiles.TEMPORARY_SUFFIX))) {
            Files.deleteIfExists(directory.resolve(name));
        }
    }

    private List<String> listFileNames(Predicate<String> filter) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(filter)
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    private Path getFile(PackId id) {
        return directory.resolve(id.toString());
    }
}
