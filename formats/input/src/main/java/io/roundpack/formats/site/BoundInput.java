package io.roundpack.formats.site;

import io.roundpack.formats.advice.Suggester;
import io.roundpack.formats.binding.SharedDeclarations;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.hosts.Sources;
import io.roundpack.formats.schema.Suggestion;
import io.roundpack.formats.schema.SuggestionOptions;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.vms.VmTable;
import io.roundpack.model.InputOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All tables of an input after binding, and before any cell is parsed.
 *
 * @param errors those of the rows of the VM table
 */
public record BoundInput(
        InputOptions options, VmTable vms, Sources sources, Undeclared undeclared, InputErrors errors) {
    public static BoundInput bindFile(Path path, InputFile file, InputOptions typedOptions) {
        BoundInput input =
                bindTables(path, file, InputFile.prefixErrors(path, () -> Sources.completeOptions(file, typedOptions)));
        InputOptions extended = SharedDeclarations.extendToHosts(input.options, input.undeclared);
        return extended.equals(input.options) ? input : bindTables(path, file, extended);
    }

    private static BoundInput bindTables(Path path, InputFile file, InputOptions options) {
        Undeclared undeclared = new Undeclared();
        InputErrors errors = new InputErrors();
        Sources sources = new Sources(file, options, undeclared);
        return InputFile.prefixErrors(path, () -> {
            VmTable vms = VmTable.bindFile(file, options, sources.listResourceNames(), undeclared, errors);
            sources.checkDeclarations(vms.match(), vms.table(), vms.binding(), undeclared);
            return new BoundInput(options, vms, sources, undeclared, errors);
        });
    }

    public List<Suggestion> listSuggestions(boolean isDraft) {
        return new Suggester(options, undeclared).listSuggestions(isDraft);
    }

    /** Returns this input if all of it is declared, or all but labels that refuse single clusters, and else refuses it with every suggestion. */
    public BoundInput checkDeclarations() {
        List<Suggestion> suggestions = listSuggestions(/* isDraft= */ false);
        if (suggestions.size() == (sources.confinesLabels() ? listLabelKeys().size() : 0)) {
            return this;
        }
        vms.checkHeader(options, suggestions);
        throw SuggestionOptions.createRefusal(suggestions, vms.resemblesRvTools(options));
    }

    public HostsFile readHosts() {
        return sources.readHosts(vms.table(), vms.binding(), listLabelKeys(), errors);
    }

    private Set<String> listLabelKeys() {
        return undeclared.listEntries().stream()
                .flatMap(entry -> entry instanceof Undeclared.Label label ? Stream.of(label.key()) : Stream.empty())
                .collect(Collectors.toSet());
    }
}
