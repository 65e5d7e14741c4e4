package io.roundpack.formats.vms;

import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.model.Names;
import io.roundpack.model.ReadOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses a group column that names each VM's partner. As a group, such a name would not include that partner. */
record PartnerGroups(List<Cell> names, ReadOptions options, InputErrors errors) {
    private static final Pattern PARTNER_HEADER = Pattern.compile(".*(from|with|partners?|peers?)(vms?)?");

    /** {@code groups} are those of each of {@code cells}. */
    void checkColumn(String header, List<Cell> cells, List<List<String>> groups) {
        boolean namesPartners =
                PARTNER_HEADER.matcher(Names.simplifyText(header)).matches();
        Set<String> vmKeys = new HashSet<>();
        SetMultimap<String, String> membersByGroup = HashMultimap.create();
        names.forEach(name -> vmKeys.add(getKey(name.text())));
        for (int index = 0; index < cells.size(); index++) {
            for (String group : groups.get(index)) {
                String key = getKey(group);
                if (vmKeys.contains(key)) {
                    membersByGroup.put(key, getKey(names.get(index).text()));
                }
            }
        }
        for (int index = 0; index < cells.size() && !membersByGroup.isEmpty(); index++) {
            String vmKey = getKey(names.get(index).text());
            for (String group : groups.get(index)) {
                String key = getKey(group);
                Set<String> members = membersByGroup.get(key);
                // VMs and groups may be numbered independently.
                boolean isPartner = namesPartners
                        || (!NumberParser.isInteger(group)
                                && (members.size() == 1 || membersByGroup.containsEntry(vmKey, key)));
                if (isPartner
                        && !members.isEmpty()
                        && !members.contains(key)
                        && !options.literalValues().contains(group)) {
                    errors.addError(cells.get(index)
                            .createError(
                                    "names a VM that is not in this group.",
                                    " Give both VMs the same group name, or pass --literal-value="
                                            + quoteArgument(group) + " if the group is unrelated to that VM."));
                }
            }
        }
    }

    private static String getKey(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
