package io.roundpack.result.legacy;

import io.roundpack.formats.table.Header;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputSource;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.TableSchema;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.RunDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Releases up to 0.7.0 guessed what an input means, and stored only their reading of it. A run cannot be read again, so its plan
 * may be executed only if that reading has dropped nothing that could forbid it.
 */
public final class LegacyInputs {
    private LegacyInputs() {}

    /** Returns what the stored input of {@code definition} may lack, or an empty string if nothing is known. */
    public static String describeDefects(RunDefinition definition, Workload workload) {
        String codeVersion = definition.getSpec().getCodeVersion();
        if (!TaskCode.isReleaseUpTo(codeVersion, "0.7.0")) {
            return "";
        }

        List<String> defects = new ArrayList<>();
        List<String> columns = listUndeclaredColumns(workload.getSource(), codeVersion);
        if (!columns.isEmpty()) {
            defects.add("it ignored columns that no option names and that may hold a rule ("
                    + BadInputException.joinEntries(
                            columns.stream().map(BadInputException::quoteText).toList()) + ")");
        }
        if (TaskCode.isReleaseUpTo(codeVersion, "0.3.0") && mayLackStorage(workload)) {
            defects.add("it did not record the storage of stopped VMs");
        }

        return defects.isEmpty()
                ? ""
                : "The input was read by " + TaskCode.describeVersion(codeVersion) + ", and "
                        + String.join(", and ", defects) + ". Solve the input again.";
    }

    /** Those releases applied --ignore-column to both files. */
    private static List<String> listUndeclaredColumns(InputSource source, String codeVersion) {
        ReadOptions options = source.options().reading();
        InputSchema format = RvTools.getFormat(options);
        // Since 0.4.0, vRAM gives the memory of a system VM, although the run lists it as unused.
        Predicate<String> isRead = header -> header.equals("vRAM") && !TaskCode.isReleaseUpTo(codeVersion, "0.3.0");
        return Stream.concat(
                        source.unusedColumns().stream().filter(header -> !isIgnored(header, format.vms())),
                        source.unusedHostColumns().stream()
                                .filter(header -> !isIgnored(header, format.hosts()) && !isRead.test(header))
                                .filter(header ->
                                        options.hostsIgnoredColumns().stream().noneMatch(header::equalsIgnoreCase)))
                .filter(header -> options.ignoredColumns().stream().noneMatch(header::equalsIgnoreCase))
                .distinct()
                .toList();
    }

    private static boolean isIgnored(String header, TableSchema format) {
        return format.isIgnored(header)
                || format.isIgnored(Header.parseHeader(header).name());
    }

    private static boolean mayLackStorage(Workload workload) {
        Optional<String> memory = MemoryResource.findResource(workload)
                .map(found -> found.resource().name());
        return workload.getUnplannedVms().stream().anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                && workload.getResources().stream()
                        .map(Resource::name)
                        .anyMatch(name -> !name.equals("cpu") && !memory.equals(Optional.of(name)));
    }
}
