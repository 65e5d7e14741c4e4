package io.roundpack.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Read access to the commits of one run and the blobs that they name. */
public interface RunReader extends BlobReader {
    /** Returns the number of committed rounds. Linearizable: it counts every commit that returned before the call. */
    int countCommits() throws IOException;

    /** Returns the commit of {@code round}, which must be below {@link #countCommits}. */
    Commit readCommit(int round) throws IOException;

    /** Returns the commits from {@code firstRound} on, in order; empty if there are none. Linearizable. */
    default List<Commit> listCommits(int firstRound) throws IOException {
        List<Commit> commits = new ArrayList<>();
        int commitCount = countCommits();
        for (int round = firstRound; round < commitCount; round++) {
            commits.add(readCommit(round));
        }
        return commits;
    }
}
