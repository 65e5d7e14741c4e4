package io.roundpack.model;

import com.google.common.collect.ImmutableMap;
import io.roundpack.model.schema.InputSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options that settle how a file is read. Each holds the value of the command-line option of the same name, which
 * docs/input.md describes.
 *
 * @param kilobyte 1000 or 1024; null to refuse every conversion that depends on it
 * @param include row filters of the form HEADER=VALUE
 * @param exclude row filters of the form HEADER=VALUE
 * @param stopped patterns of the form HEADER=VALUE for the rows that are not running
 * @param agents patterns of the form HEADER=VALUE for the rows that are per-host agents
 * @param blankAsZero resource names
 * @param hostsFile the path of the host inventory
 * @param hostsIgnoredColumns the headers that are ignored in that file alone
 * @param schema the content of --schema, with the entries of the options that have no component here
 * @param isObservation whether the workload only describes a platform's state, and is not solved. Rules that no plan can meet then
 *     do not refuse it, nor do names like those of agents or totals. Without {@code rvtools}, a name alone makes no
 *     agent. It has no command-line option, and is not stored.
 * @param runFacts those of the run for which an observation is read. They are not stored either.
 */
public record ReadOptions(
        @Nullable String sheet,
        @Nullable String encoding,
        @Nullable Integer kilobyte,
        boolean rvtools,
        boolean sumLists,
        List<String> include,
        List<String> exclude,
        List<String> stopped,
        List<String> agents,
        List<String> ignoredColumns,
        List<String> blankAsZero,
        List<String> emptyValues,
        List<String> literalValues,
        @Nullable String hostsFile,
        @Nullable String hostsSheet,
        Map<String, String> hostsColumns,
        Map<String, String> hostsUnits,
        List<String> hostsIgnoredColumns,
        InputSchema schema,
        boolean isObservation,
        RunFacts runFacts) {

    public static final ReadOptions DEFAULT = new Builder().build();

    public ReadOptions {
        include = List.copyOf(include);
        exclude = List.copyOf(exclude);
        stopped = List.copyOf(stopped);
        agents = List.copyOf(agents);
        hostsColumns = ImmutableMap.copyOf(hostsColumns);
        hostsUnits = ImmutableMap.copyOf(hostsUnits);
        ignoredColumns = List.copyOf(ignoredColumns);
        hostsIgnoredColumns = List.copyOf(hostsIgnoredColumns);
        blankAsZero = List.copyOf(blankAsZero);
        emptyValues = List.copyOf(emptyValues);
        literalValues = List.copyOf(literalValues);
        if (kilobyte != null && kilobyte != 1000 && kilobyte != 1024) {
            throw new BadInputException("--kilobyte (" + kilobyte + ") must be 1000 or 1024.");
        }
    }

    public Builder toBuilder() {
        return new Builder()
                .setSheet(sheet)
                .setEncoding(encoding)
                .setKilobyte(kilobyte)
                .setRvtools(rvtools)
                .setSumLists(sumLists)
                .setInclude(include)
                .setExclude(exclude)
                .setStopped(stopped)
                .setAgents(agents)
                .setIgnoredColumns(ignoredColumns)
                .setBlankAsZero(blankAsZero)
                .setEmptyValues(emptyValues)
                .setLiteralValues(literalValues)
                .setHostsFile(hostsFile)
                .setHostsSheet(hostsSheet)
                .setHostsColumns(hostsColumns)
                .setHostsUnits(hostsUnits)
                .setHostsIgnoredColumns(hostsIgnoredColumns)
                .setSchema(schema)
                .setIsObservation(isObservation)
                .setRunFacts(runFacts);
    }

    public static final class Builder {
        private @Nullable String sheet;
        private @Nullable String encoding;
        private @Nullable Integer kilobyte;
        private boolean rvtools;
        private boolean sumLists;
        private List<String> include = List.of();
        private List<String> exclude = List.of();
        private List<String> ignoredColumns = List.of();
        private List<String> blankAsZero = List.of();
        private List<String> emptyValues = List.of();
        private List<String> literalValues = List.of();
        private @Nullable String hostsFile;
        private List<String> stopped = List.of();
        private List<String> agents = List.of();
        private @Nullable String hostsSheet;
        private Map<String, String> hostsColumns = Map.of();
        private Map<String, String> hostsUnits = Map.of();
        private List<String> hostsIgnoredColumns = List.of();
        private InputSchema schema = InputSchema.EMPTY;
        private boolean isObservation;
        private RunFacts runFacts = RunFacts.NONE;

        public Builder setSheet(@Nullable String sheet) {
            this.sheet = sheet;
            return this;
        }

        public Builder setEncoding(@Nullable String encoding) {
            this.encoding = encoding;
            return this;
        }

        public Builder setKilobyte(@Nullable Integer kilobyte) {
            this.kilobyte = kilobyte;
            return this;
        }

        public Builder setRvtools(boolean rvtools) {
            this.rvtools = rvtools;
            return this;
        }

        public Builder setSumLists(boolean sumLists) {
            this.sumLists = sumLists;
            return this;
        }

        public Builder setInclude(List<String> include) {
            this.include = include;
            return this;
        }

        public Builder setExclude(List<String> exclude) {
            this.exclude = exclude;
            return this;
        }

        public Builder setIgnoredColumns(List<String> ignoredColumns) {
            this.ignoredColumns = ignoredColumns;
            return this;
        }

        public Builder setBlankAsZero(List<String> blankAsZero) {
            this.blankAsZero = blankAsZero;
            return this;
        }

        public Builder setEmptyValues(List<String> emptyValues) {
            this.emptyValues = emptyValues;
            return this;
        }

        public Builder setLiteralValues(List<String> literalValues) {
            this.literalValues = literalValues;
            return this;
        }

        public Builder setHostsFile(@Nullable String hostsFile) {
            this.hostsFile = hostsFile;
            return this;
        }

        public Builder setStopped(List<String> stopped) {
            this.stopped = stopped;
            return this;
        }

        public Builder setAgents(List<String> agents) {
            this.agents = agents;
            return this;
        }

        public Builder setHostsSheet(@Nullable String hostsSheet) {
            this.hostsSheet = hostsSheet;
            return this;
        }

        public Builder setHostsColumns(Map<String, String> hostsColumns) {
            this.hostsColumns = hostsColumns;
            return this;
        }

        public Builder setHostsUnits(Map<String, String> hostsUnits) {
            this.hostsUnits = hostsUnits;
            return this;
        }

        public Builder setHostsIgnoredColumns(List<String> hostsIgnoredColumns) {
            this.hostsIgnoredColumns = hostsIgnoredColumns;
            return this;
        }

        public Builder setSchema(InputSchema schema) {
            this.schema = schema;
            return this;
        }

        public Builder setRunFacts(RunFacts runFacts) {
            this.runFacts = runFacts;
            return this;
        }

        public Builder setIsObservation(boolean isObservation) {
            this.isObservation = isObservation;
            return this;
        }

        public ReadOptions build() {
            return new ReadOptions(
                    sheet,
                    encoding,
                    kilobyte,
                    rvtools,
                    sumLists,
                    include,
                    exclude,
                    stopped,
                    agents,
                    ignoredColumns,
                    blankAsZero,
                    emptyValues,
                    literalValues,
                    hostsFile,
                    hostsSheet,
                    hostsColumns,
                    hostsUnits,
                    hostsIgnoredColumns,
                    schema,
                    isObservation,
                    runFacts);
        }
    }
}
