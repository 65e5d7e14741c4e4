package io.roundpack.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.ScheduleCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.model.Plan;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.PlanRisks;
import io.roundpack.planning.RunReports;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.report.AppliedReport;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.RunReport;
import io.roundpack.runtime.ParallelSteps;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.FileTransaction;
import io.roundpack.verifier.certificate.RootPrices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renders a result as the files of its directory. A file that already has its content is not written. */
public final class ResultFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultFiles.class);

    public static final String RESULT_FILE_NAME = "result.json";
    public static final List<String> FILE_NAMES = List.of(
            RESULT_FILE_NAME,
            ResultStore.COPY_FILE_NAME,
            ReportHtml.FILE_NAME,
            RootPrices.FILE_NAME,
            PlanCsv.PLACEMENT_FILE_NAME,
            PlanCsv.MIGRATIONS_FILE_NAME,
            ScheduleCsv.FILE_NAME,
            PlanCsv.HOSTS_FILE_NAME,
            NextHostsCsv.FILE_NAME,
            PlanCsv.UNPLANNED_FILE_NAME,
            PlanCsv.RESTARTS_FILE_NAME);

    private final OutputDirectory directory;
    private final ReportFormatter reportFormatter;

    /** What {@link #publishResult} has last published, which needs no second rendering while the directory is locked. */
    private @Nullable Publication publication;

    private record Publication(ResultRecord record, SiteFiles.ClusterFiles files) {}

    /** The results of {@link #prepareFiles}, by the identity of their records. */
    private final Map<ResultRecord, FormattedFiles> preparedFiles =
            new MapMaker().weakKeys().makeMap();

    /** The last argument of {@link #prepareFiles}. */
    private volatile @Nullable DeliveredResult preparedResult;

    private record FormattedFiles(
            Map<String, byte[]> tables,
            Optional<byte[]> schedule,
            byte[] rootPrices,
            Map<String, Object> fields,
            Supplier<byte[]> report) {}

    interface ReportFormatter {
        byte[] formatReport(RunReport report) throws IOException;
    }

    public ResultFiles(OutputDirectory directory) {
        this(directory, ReportHtml::formatReport);
    }

    ResultFiles(OutputDirectory directory, ReportFormatter reportFormatter) {
        this.directory = directory;
        this.reportFormatter = reportFormatter;
    }

    public OutputDirectory getDirectory() {
        return directory;
    }

    /** Publishes the result of {@code delivery} unless that is the earlier one, and returns the one to report. */
    @CanIgnoreReturnValue
    public RunResult publishResult(Delivery delivery) throws IOException {
        if (!delivery.keepsEarlierResult()) {
            directory.runWrite(() -> {
                try (FileTransaction transaction = new FileTransaction(directory.getPath())) {
                    SiteFiles.ClusterFiles files = stageResult(transaction, delivery.delivered());
                    directory.checkLock();
                    transaction.commitFiles();
                    publication = new Publication(delivery.delivered().record(), files);
                }
            });
        }
        return delivery.reported();
    }

    /** Stages all files of {@code delivered}, and returns the content from which the totals of several clusters follow. */
    public SiteFiles.ClusterFiles stageResult(FileTransaction transaction, DeliveredResult delivered)
            throws IOException {
        directory.checkLock();
        if (publication != null && publication.record().equals(delivered.record())) {
            return publication.files();
        }
        Path path = directory.getPath();
        Plan plan = delivered.result().plan();
        FormattedFiles files = findOrFormatFiles(delivered);
        Map<String, byte[]> tables = files.tables();
        Map<String, Object> fields = files.fields();
        for (Map.Entry<String, byte[]> table : tables.entrySet()) {
            transaction.stageFile(path.resolve(table.getKey()), table.getValue());
        }
        // A site has one such file for all its clusters.
        if (plan.getWorkload().hasCurrentHosts()
                && plan.getWorkload().getSource().clusterCount() == 1) {
            NextHostsFile.stageFile(
                    transaction, path, List.of(plan), hasSamePlan(delivered.record()) || holdsTables(path, tables));
        }
        if (files.schedule().isPresent()) {
            transaction.stageFile(
                    path.resolve(ScheduleCsv.FILE_NAME), files.schedule().get());
        }
        transaction.stageFile(path.resolve(RootPrices.FILE_NAME), files.rootPrices());
        transaction.stageFile(
                path.resolve(RESULT_FILE_NAME), Json.formatDocument(fields).getBytes(UTF_8));
        directory.stageRunFile(transaction);
        boolean isNew = ResultStore.stageRecord(transaction, path, delivered.record());
        ReportFile.stageReport(
                transaction,
                path,
                isNew,
                () -> AppliedReport.addStoredResult(
                        files.report().get(), path, Set.of(DeliveredResult.computeId(delivered.record()))));
        return new SiteFiles.ClusterFiles(fields, tables);
    }

    /** Formats the files of {@code delivery} in memory, so that its publication only writes them. Thread-safe. */
    @CanIgnoreReturnValue
    public Delivery prepareFiles(Delivery delivery) throws IOException {
        if (!delivery.keepsEarlierResult()) {
            FormattedFiles files = formatFiles(delivery.delivered());
            try {
                var unused = files.report().get();
            } catch (RuntimeException | OutOfMemoryError e) {
                LOGGER.debug("The publication will omit the report, and log the cause", e);
            }
            preparedFiles.put(delivery.delivered().record(), files);
            preparedResult = delivery.delivered();
        }
        return delivery;
    }

    /** Prepares {@code restated}, which differs from the prepared {@code staged} only in its stop and its wall time. */
    Delivery restateFiles(Delivery staged, Delivery restated) throws IOException {
        FormattedFiles files = preparedFiles.get(staged.delivered().record());
        RunResult result = restated.delivered().result();
        if (files != null) {
            // The publishing thread formats another report, because an abandoned result may occupy the pool.
            boolean hasSameReport =
                    result.stop().reason() == staged.delivered().result().stop().reason();
            preparedFiles.put(
                    restated.delivered().record(),
                    new FormattedFiles(
                            files.tables(),
                            files.schedule(),
                            files.rootPrices(),
                            describeResult(restated.delivered(), files.tables()),
                            hasSameReport
                                    ? files.report()
                                    : Suppliers.memoize(createReportStep(result, readRootCertificate(result))::get)));
        }
        return restated;
    }

    /** Returns the latest result that {@link #prepareFiles} has formatted. */
    public Optional<DeliveredResult> findPreparedResult() {
        return Optional.ofNullable(preparedResult);
    }

    /** Returns what {@link #stageResult} would, without writing a file. Thread-safe. */
    public SiteFiles.ClusterFiles formatClusterFiles(DeliveredResult delivered) throws IOException {
        FormattedFiles files = findOrFormatFiles(delivered);
        return new SiteFiles.ClusterFiles(files.fields(), files.tables());
    }

    private FormattedFiles findOrFormatFiles(DeliveredResult delivered) throws IOException {
        FormattedFiles prepared = preparedFiles.get(delivered.record());
        return prepared == null ? formatFiles(delivered) : prepared;
    }

    private FormattedFiles formatFiles(DeliveredResult delivered) throws IOException {
        RunResult result = delivered.result();
        Plan plan = result.plan();
        NodeCertificate rootCertificate = readRootCertificate(result);
        Supplier<byte[]> report =
                ParallelSteps.startStep(plan.getWorkload(), createReportStep(result, rootCertificate));
        Supplier<byte[]> rootPrices = ParallelSteps.startStep(
                plan.getWorkload(),
                () -> RootPrices.formatCertificate(plan.getWorkload().getInstance(), rootCertificate));
        Supplier<Optional<byte[]>> schedule = ParallelSteps.startStep(
                plan.getWorkload(),
                () -> result.moves().map(moves -> ScheduleCsv.formatSchedule(moves.getSchedule(plan))));
        Map<String, byte[]> tables = formatTables(plan);
        Map<String, Object> fields = describeResult(delivered, tables);
        return new FormattedFiles(tables, schedule.get(), rootPrices.get(), fields, report);
    }

    private Map<String, Object> describeResult(DeliveredResult delivered, Map<String, byte[]> tables)
            throws IOException {
        return ResultJson.describeResult(
                delivered,
                directory.getRunFile().getDefinition(),
                directory.getStore(),
                requireNonNull(tables.get(PlanCsv.PLACEMENT_FILE_NAME)));
    }

    private NodeCertificate readRootCertificate(RunResult result) throws IOException {
        return new CommittedRun(directory.getStore())
                .readRootCertificate(result.lastRound().round());
    }

    /** Returns whether {@code directory} has had a result, even if some of its files are lost. */
    public static boolean hasHadResult(Path directory) throws IOException {
        return Files.exists(directory.resolve(RESULT_FILE_NAME))
                || ResultStore.readRecord(directory).isPresent();
    }

    /** Returns whether {@code directory} has a complete result with {@code tables}. */
    public static boolean holdsTables(Path directory, Map<String, byte[]> tables) {
        return Files.exists(directory.resolve(RESULT_FILE_NAME))
                && tables.entrySet().stream()
                        .allMatch(table -> AtomicFiles.hasContent(directory.resolve(table.getKey()), table.getValue()));
    }

    private boolean hasSamePlan(ResultRecord record) throws IOException {
        return ResultStore.readRecord(directory.getPath())
                .filter(stored -> DeliveredResult.hasPlan(stored, record.getPlans(), record.getHostCount()))
                .isPresent();
    }

    private static Map<String, byte[]> formatTables(Plan plan) {
        Map<String, byte[]> tables = new LinkedHashMap<>();
        tables.put(PlanCsv.PLACEMENT_FILE_NAME, PlanCsv.formatPlacement(plan));
        if (plan.getWorkload().hasCurrentHosts()) {
            tables.put(PlanCsv.MIGRATIONS_FILE_NAME, PlanCsv.formatMigrations(plan));
            tables.put(PlanCsv.HOSTS_FILE_NAME, PlanCsv.formatHosts(plan));
        }
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            tables.put(PlanCsv.UNPLANNED_FILE_NAME, PlanCsv.formatUnplannedVms(plan));
        }
        if (plan.getWorkload().toleratesFailure()) {
            tables.put(PlanCsv.RESTARTS_FILE_NAME, PlanCsv.formatRestarts(plan));
        }
        return tables;
    }

    private Supplier<byte[]> createReportStep(RunResult result, NodeCertificate rootCertificate) {
        String runId = directory.getRunFile().getDefinition().getRunId();
        List<RoundReport> rounds = directory
                .getRoundLog()
                .getReports()
                .subList(0, result.lastRound().round() + 1);
        return () -> {
            try {
                return reportFormatter.formatReport(RunReports.createReport(
                        runId,
                        result.stop().formatReason(),
                        result.getOutcome(),
                        result.plan(),
                        result.moves(),
                        result.bound(),
                        PlanRisks.listRisks(result),
                        rounds,
                        rootCertificate));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }
}
