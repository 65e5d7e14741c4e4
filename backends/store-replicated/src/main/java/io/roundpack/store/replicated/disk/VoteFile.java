package io.roundpack.store.replicated.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which Ratis keeps its term and vote, and which it replaces by an empty one if the disk is full. A power
 * loss can undo a replacement. A second file, whose updates are durable and need no space, holds an upper bound of the
 * term. Thread-safe.
 */
public final class VoteFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoteFile.class);
    private static final Pattern TERM_PATTERN = Pattern.compile("^term=(\\d{1,18})$", Pattern.MULTILINE);
    private static final Pattern VOTE_PATTERN = Pattern.compile("^votedFor=", Pattern.MULTILINE);

    private final Path file;
    private final EntryFile termFile;
    private volatile long recordedTerm = -1;
    private volatile boolean hasPendingWrite;

    VoteFile(Path file, Path termFile) {
        this.file = file;
        this.termFile = new EntryFile(termFile);
    }

    synchronized void recordTerm(long term, FileSyncer syncer) throws IOException {
        if (term > recordedTerm) {
            hasPendingWrite = true;
            try {
                termFile.writeEntry(TermIndex.valueOf(term, 0), syncer);
            } finally {
                hasPendingWrite = false;
            }
            recordedTerm = term;
        }
    }

    /** Does not wait for a pending write. */
    public long getRecordedTerm() {
        return recordedTerm;
    }

    /** Guards a pre-vote, each repetition of which would block another thread on a stalled disk. */
    public void checkNoPendingWrite() throws IOException {
        if (hasPendingWrite) {
            throw new IOException("A write of " + termFile.file() + " has not ended");
        }
    }

    /** Returns the recorded term if the file of Ratis is empty. */
    synchronized Optional<Long> findLostTerm() throws IOException {
        return isEmpty() ? termFile.readEntry().map(TermIndex::getTerm) : Optional.empty();
    }

    /** Returns the recorded term if the file of Ratis is empty or has a lower one. */
    Optional<Long> findTermToRestore() throws IOException {
        Matcher storedTerm = TERM_PATTERN.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
        if (!storedTerm.find()) {
            return findLostTerm();
        }
        try {
            return termFile.readEntry()
                    .map(TermIndex::getTerm)
                    .filter(term -> term > Long.parseLong(storedTerm.group(1)));
        } catch (IOException e) {
            // At worst the disk is then an old one.
            LOGGER.warn("Replacing {}: {}", termFile.file(), e.toString());
            return Optional.empty();
        }
    }

    /** The restored vote names no master, so Ratis grants no further one in that term. */
    void restoreTerm(long term) throws IOException {
        writeTerm(file, term);
    }

    public static void writeTerm(Path file, long term) throws IOException {
        AtomicFiles.writeFile(file, ("term=" + term + "\nvotedFor=unknown\n").getBytes(ISO_8859_1));
    }

    /** Returns -1 if the file is missing or damaged. */
    public long readTerm() throws IOException {
        String content = Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1);
        Matcher storedTerm = TERM_PATTERN.matcher(content);
        return storedTerm.find() && VOTE_PATTERN.matcher(content).find() ? Long.parseLong(storedTerm.group(1)) : -1;
    }

    /** Returns the term with which a load would start. Fails if neither file has one. */
    public long readHighestTerm() throws IOException {
        long term = findTermToRestore().orElse(readTerm());
        if (term < 0) {
            throw new IOException(file + " lacks the term or the vote");
        }
        return term;
    }

    private boolean isEmpty() throws IOException {
        return Files.exists(file) && Files.size(file) == 0;
    }

    void checkContent() throws IOException {
        String content = Files.readString(file, ISO_8859_1);
        if (!TERM_PATTERN.matcher(content).find()
                || !VOTE_PATTERN.matcher(content).find()) {
            throw new IOException(file + " lacks the term or the vote");
        }
    }
}
