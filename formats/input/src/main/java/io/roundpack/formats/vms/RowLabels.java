package io.roundpack.formats.vms;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The distinct labels of each row, in the order of their addition. A multimap would take a linked node for each of millions. */
final class RowLabels {
    private final List<List<String>> labelsByIndex = new ArrayList<>();

    List<String> getLabels(int index) {
        return index < labelsByIndex.size() ? labelsByIndex.get(index) : List.of();
    }

    void addLabel(int index, String label) {
        addLabels(index, List.of(label));
    }

    void addLabels(int index, Collection<String> labels) {
        if (labels.isEmpty()) {
            return;
        }
        while (labelsByIndex.size() <= index) {
            labelsByIndex.add(List.of());
        }
        labelsByIndex.set(
                index,
                List.copyOf(ImmutableSet.<String>builderWithExpectedSize(labels.size())
                        .addAll(getLabels(index))
                        .addAll(labels)
                        .build()));
    }
}
