package io.roundpack.batch.slurm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.roundpack.batch.slurm.proto.AttemptInput;
import io.roundpack.batch.slurm.proto.AttemptOutput;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.ChecksummedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files of one job. An attempt's input appears in queued/, one element renames it into claimed/, and its output
 * appears in finished/. Nothing is fsynced, since all of it can be recomputed; checksums expose a damaged file.
 * Readers list directories, because NFS may cache that a name is absent.
 */
record JobDirectory(Path path) implements BlobReader {
    /**
     * The element command is passed as the arguments, the last of which is this directory, so no shell parses a path.
     * The script opens the log, because sbatch's --output cannot name a path with a backslash. It also records
     * the node, on which the element command may be that of another release.
     */
    private static final String SCRIPT = """
            #!/bin/sh
            for directory; do :; done
            prefix=$directory/logs/${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
            exec >>"$prefix.log" 2>&1
            echo "$SLURMD_NODENAME" >"$prefix-${SLURM_RESTART_COUNT:-0}.node"
            %s
            exec "$@"
            """;

    private static final String BLOBS = "blobs";
    private static final String QUEUED = "queued";
    private static final String CLAIMED = "claimed";
    private static final String FINISHED = "finished";
    private static final Pattern QUEUED_NAME = Pattern.compile("(\\d+)-(\\d+)");
    private static final Pattern CLAIM_NAME = Pattern.compile(QUEUED_NAME + "@(\\w+)-(\\d+)");
    private static final int LOG_TAIL_LENGTH = 500;

    /** An attempt and the only element that may run it. */
    record Claim(AttemptId attempt, ElementId element) {
        @Override
        public String toString() {
            return attempt + "@" + element;
        }
    }

    /** Returns the Slurm job name of this job's arrays. */
    String getJobName() {
        return path.getFileName().toString();
    }

    void stageInputs(List<Blob> sharedInputs) throws IOException {
        for (String subdirectory : List.of(BLOBS, QUEUED, CLAIMED, FINISHED, "logs")) {
            AtomicFiles.createDirectories(path.resolve(subdirectory));
        }
        for (Blob blob : sharedInputs) {
            writeFile(resolveFile(BLOBS, blob.id()), blob.content());
        }
    }

    Path getScript() {
        return path.resolve("element.sh");
    }

    /** Gives the elements this JVM's encoding of file names: a node may not get the submit host's locale, or may lack it. */
    void writeScript() throws IOException {
        boolean usesUtf8 = UTF_8.name().equals(System.getProperty("native.encoding"));
        Files.writeString(getScript(), SCRIPT.formatted(usesUtf8 ? "export LC_ALL=C.UTF-8" : ""));
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        return ChecksummedFiles.readContent(resolveFile(BLOBS, id));
    }

    void enqueueAttempt(AttemptId attempt, AttemptInput input) throws IOException {
        writeFile(resolveFile(QUEUED, attempt), input.toByteString());
    }

    /** Returns the unclaimed attempts in task order. */
    List<AttemptId> listQueuedAttempts() throws IOException {
        return matchFileNames(QUEUED, QUEUED_NAME)
                .map(JobDirectory::parseAttempt)
                .sorted(Comparator.comparingInt(AttemptId::taskIndex))
                .toList();
    }

    /** Removes {@code attempt} from the queue. Returns false if an element has claimed it. */
    boolean withdrawAttempt(AttemptId attempt) throws IOException {
        return Files.deleteIfExists(resolveFile(QUEUED, attempt));
    }

    /** Returns whether this claim won the attempt. */
    boolean claimAttempt(Claim claim) throws IOException {
        try {
            Files.move(resolveFile(QUEUED, claim.attempt), resolveFile(CLAIMED, claim), StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (NoSuchFileException e) {
            // NFS also reports ENOENT for a retransmitted rename whose first copy succeeded.
            return Files.exists(resolveFile(CLAIMED, claim));
        }
    }

    List<Claim> listClaims() throws IOException {
        return matchFileNames(CLAIMED, CLAIM_NAME).map(JobDirectory::parseClaim).toList();
    }

    AttemptInput readInput(Claim claim) throws IOException {
        return ChecksummedFiles.readMessage(resolveFile(CLAIMED, claim), AttemptInput.parser());
    }

    void writeOutput(Claim claim, AttemptOutput output) throws IOException {
        writeFile(resolveFile(FINISHED, claim), output.toByteString());
    }

    List<Claim> listFinishedClaims() throws IOException {
        return matchFileNames(FINISHED, CLAIM_NAME)
                .map(JobDirectory::parseClaim)
                .toList();
    }

    /** Returns the attempt's output, or a failure that names the file if it is damaged. */
    AttemptOutput readOutput(Claim claim) {
        try {
            return ChecksummedFiles.readMessage(resolveFile(FINISHED, claim), AttemptOutput.parser());
        } catch (IOException e) {
            return AttemptOutput.newBuilder().setError(e.toString()).build();
        }
    }

    /** Returns the name of an element's node, or an empty string if the file is unreadable. */
    String readNode(ElementId element) {
        try {
            return Files.readString(resolveFile("logs", element + ".node")).strip();
        } catch (IOException e) {
            return "";
        }
    }

    /** Returns the end of an element's standard output and error. */
    String readLogTail(ElementId element) {
        try {
            String log = new String(Files.readAllBytes(resolveFile("logs", element.jobId() + ".log")), UTF_8);
            return log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH)).strip();
        } catch (IOException e) {
            return "none; the element has not started, or its node does not mount " + path.getParent();
        }
    }

    /** Makes the job's elements exit. The empty directory remains as the record of arrays that may still be queued. */
    void deleteContents() throws IOException {
        MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void deleteFiles() throws IOException {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private Path resolveFile(String subdirectory, Object id) {
        return path.resolve(subdirectory).resolve(id.toString());
    }

    private Stream<Matcher> matchFileNames(String subdirectory, Pattern pattern) throws IOException {
        return MoreFiles.listFiles(path.resolve(subdirectory)).stream()
                .map(file -> pattern.matcher(file.getFileName().toString()))
                .filter(Matcher::matches);
    }

    private static AttemptId parseAttempt(Matcher name) {
        return new AttemptId(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)));
    }

    private static Claim parseClaim(Matcher name) {
        return new Claim(parseAttempt(name), new ElementId(name.group(3), Integer.parseInt(name.group(4))));
    }

    private void writeFile(Path file, ByteString content) throws IOException {
        Path temporaryFile = Files.createTempFile(path, null, AtomicFiles.TEMPORARY_SUFFIX);
        Files.write(temporaryFile, ChecksummedFiles.encodeContent(content).toByteArray());
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
