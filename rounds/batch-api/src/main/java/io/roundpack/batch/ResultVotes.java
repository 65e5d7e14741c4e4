package io.roundpack.batch;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The outputs that different machines have returned for one task of a job that {@link Job#needsConfirmation}. */
public final class ResultVotes {
    /** One faulty machine can then neither forge a result nor, beside two sound ones, prevent it. */
    public static final int REQUIRED_MACHINE_COUNT = 2;

    private final Map<String, ByteString> checksumByMachine = new LinkedHashMap<>();

    /** Records the first output of {@code machine}, and returns whether enough machines have returned this one. */
    public boolean addVote(String machine, ByteString checksum) {
        checksumByMachine.putIfAbsent(machine, checksum);
        return Collections.frequency(checksumByMachine.values(), checksum) >= REQUIRED_MACHINE_COUNT;
    }

    public Set<String> getMachines() {
        return Collections.unmodifiableSet(checksumByMachine.keySet());
    }

    /** Returns the machines whose output differs from the one with {@code checksum}. */
    public List<String> listDissentingMachines(ByteString checksum) {
        return checksumByMachine.keySet().stream()
                .filter(machine -> !checksum.equals(checksumByMachine.get(machine)))
                .toList();
    }
}
