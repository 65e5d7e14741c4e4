package io.roundpack.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads an output directory as a user's script would, without Roundpack's classes. */
public record RunOutput(Path directory) {
    private static final JsonMapper MAPPER = new JsonMapper();

    public static JsonNode parseJson(String text) throws IOException {
        return MAPPER.readTree(text);
    }

    /** Asserts that no check has refuted a bound, which the exit status does not show. */
    public JsonNode readResult() throws IOException {
        JsonNode result = readPossiblyRefutedResult();
        assertThat(List.of(
                        result.path("proof_check").asText(),
                        result.path("migrations_proof_check").asText()))
                .as("the verdicts on the bounds")
                .doesNotContain("failed");
        return result;
    }

    public JsonNode readPossiblyRefutedResult() throws IOException {
        return parseJson(Files.readString(directory.resolve("result.json")));
    }

    /** Returns the complete lines of rounds.jsonl, which may be missing or growing. */
    public List<JsonNode> readRounds() throws IOException {
        Path file = directory.resolve("rounds.jsonl");
        String text = Files.exists(file) ? Files.readString(file) : "";
        List<JsonNode> rounds = new ArrayList<>();
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
            rounds.add(parseJson(line));
        }
        return rounds;
    }

    public List<String> readStateDigests() throws IOException {
        return readRounds().stream()
                .map(round -> round.get("state_digest").textValue())
                .toList();
    }

    public void waitForRound(int round) {
        Conditions.waitUntil(
                "round " + round + " in " + directory, () -> readRounds().size() > round);
    }

    /** Returns the directory, so that this object can be a command's argument. */
    @Override
    public String toString() {
        return directory.toString();
    }
}
