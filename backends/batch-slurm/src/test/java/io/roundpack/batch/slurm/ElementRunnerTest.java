package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.slurm.JobDirectory.Claim;
import io.roundpack.batch.slurm.proto.AttemptInput;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElementRunnerTest {
    @TempDir
    private Path jobPath;

    private Claim runAttempt(String codeVersion) throws Exception {
        JobDirectory directory = new JobDirectory(jobPath);
        directory.stageInputs(List.of());
        directory.enqueueAttempt(
                new AttemptId(0, 0),
                AttemptInput.newBuilder()
                        .setCodeVersion(codeVersion)
                        .setTaskInput(ByteString.copyFromUtf8("echo:a"))
                        .build());
        ElementRunner.runElement(jobPath, Map.of(), new EchoElement());
        return directory.listFinishedClaims().get(0);
    }

    @Test
    void nodeWithAnotherCodeVersionFailsTheAttempt() throws Exception {
        assertThat(new JobDirectory(jobPath).readOutput(runAttempt("echo-2")).getError())
                .contains("requires code version echo-2, but this node has echo-1");
    }

    @Test
    void damagedOutputIsAFailedAttemptThatNamesTheFile() throws Exception {
        Claim claim = runAttempt(EchoElement.VERSION);
        Path file = jobPath.resolve("finished").resolve(claim.toString());
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);

        assertThat(new JobDirectory(jobPath).readOutput(claim).getError()).contains(file.toString());
    }

    @Test
    void elementOnWhichEveryAttemptFailsLeavesTheQueueToOthers() throws Exception {
        JobDirectory directory = new JobDirectory(jobPath);
        directory.stageInputs(List.of());
        for (int taskIndex = 0; taskIndex < 10; taskIndex++) {
            directory.enqueueAttempt(new AttemptId(taskIndex, 0), AttemptInput.getDefaultInstance());
        }

        ElementRunner.runElement(jobPath, Map.of(), new EchoElement());

        assertThat(directory.listFinishedClaims()).hasSize(4);
    }
}
