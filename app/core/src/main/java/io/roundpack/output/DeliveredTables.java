package io.roundpack.output;

import com.google.common.hash.Hashing;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.store.AtomicFiles;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.MigrationReplay;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Reads a delivered plan of which the tables are the only copy. */
final class DeliveredTables {
    private DeliveredTables() {}

    /** Returns nothing if placement.csv is missing or infeasible, or if an existing result.json lacks its hash. */
    static Optional<Plan> readPlacement(Path directory, Workload workload) throws IOException {
        Path jsonFile = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        try {
            byte[] content = Files.readAllBytes(directory.resolve(PlanCsv.PLACEMENT_FILE_NAME));
            return Files.notExists(jsonFile)
                            || Files.readString(jsonFile, StandardCharsets.ISO_8859_1)
                                    .contains(
                                            Hashing.sha256().hashBytes(content).toString())
                    ? Optional.of(PlanCsv.parsePlacement(content, workload))
                    : Optional.empty();
        } catch (NoSuchFileException | BadInputException e) {
            return Optional.empty();
        }
    }

    /** Returns the placement of release 0.1.0 without the hash in result.json, or nothing if it is missing, infeasible or has ordered moves. */
    static Optional<Plan> readUnorderedPlan(Path directory, Workload workload) throws IOException {
        try {
            Plan plan = PlanCsv.parsePlacement(
                    Files.readAllBytes(directory.resolve(PlanCsv.PLACEMENT_FILE_NAME)), workload);
            return !workload.hasCurrentHosts()
                            || AtomicFiles.hasContent(
                                    directory.resolve(PlanCsv.MIGRATIONS_FILE_NAME),
                                    PlanCsv.formatMigrations(plan, List.of()))
                    ? Optional.of(plan)
                    : Optional.empty();
        } catch (NoSuchFileException | BadInputException e) {
            return Optional.empty();
        }
    }

    /** As {@link #readPlacement}, with the ordered moves that the {@code fields} of result.json count. */
    static Optional<Plan> readPlan(Path directory, Workload workload, Map<String, Object> fields) throws IOException {
        Optional<Plan> placement = readPlacement(directory, workload);
        if (placement.isEmpty() || !workload.hasCurrentHosts()) {
            return placement;
        }
        try {
            Plan plan = placement
                    .get()
                    .withMigrations(PlanCsv.parseMigrations(
                            Files.readAllBytes(directory.resolve(PlanCsv.MIGRATIONS_FILE_NAME))));
            boolean isIntact = Objects.equals(
                            fields.get("migrations"), plan.listMigrations().size())
                    && fields.get("max_parallel_moves") instanceof Integer maxParallelMoves
                    && Objects.equals(
                            fields.get("headroom_moves"), MigrationReplay.replayMigrations(plan, maxParallelMoves));
            return isIntact ? Optional.of(plan) : Optional.empty();
        } catch (NoSuchFileException | BadInputException | VerificationException e) {
            return Optional.empty();
        }
    }

    static boolean haveEqualTables(Plan first, Plan second) {
        return Arrays.equals(PlanCsv.formatPlacement(first), PlanCsv.formatPlacement(second))
                && first.listMigrations().equals(second.listMigrations());
    }
}
