package io.roundpack.model;

import java.util.List;

/**
 * Where a workload came from. Reading the same bytes with the same options gives an equal workload.
 *
 * @param sha256 the hash of the input file, in lower-case hexadecimal
 * @param unusedColumns the headers of the columns that were not read
 */
public record InputSource(String sha256, InputOptions options, List<String> unusedColumns) {
    public InputSource {
        unusedColumns = List.copyOf(unusedColumns);
    }
}
