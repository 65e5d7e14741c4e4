package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.Iterables;
import io.roundpack.formats.advice.Aliases;
import io.roundpack.model.BadInputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The row of a source that is closest to the required header.
 *
 * @param missingColumns for each required column that {@code header} lacks, the headers that it may have
 */
public record HeaderMatch(RowSource source, Row header, List<List<String>> missingColumns) {
    static final Comparator<HeaderMatch> BEST_FIRST = Comparator.<HeaderMatch>comparingInt(
                    match -> match.missingColumns.size())
            .thenComparingInt(match -> -match.header.fields().size());

    static final int MAX_HEADER_ROW = 100;

    /**
     * Returns the first row, or adjacent rows joined, with all required columns, or else the closest match; empty if there is no row.
     */
    static Optional<HeaderMatch> findHeader(RowSource source, List<List<String>> requiredColumns) {
        List<HeaderMatch> candidates = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        try {
            source.visitRows(row -> {
                rows.add(row);
                HeaderMatch match = matchRow(source, row, requiredColumns);
                HeaderMatch above = Iterables.getLast(candidates, null);
                if (above != null && above.header.number() == row.number() - 1) {
                    HeaderMatch joined = matchRow(
                            source, new TwoRowHeader(above, match, requiredColumns).joinRows(), requiredColumns);
                    if (joined.isComplete()) {
                        candidates.clear();
                        candidates.add(joined);
                        return row.number() <= MAX_HEADER_ROW;
                    }
                }
                if (above != null && above.isComplete()) {
                    return false;
                }
                candidates.add(match);
                return row.number() < MAX_HEADER_ROW || match.isComplete();
            });
        } catch (BadInputException e) {
            // Quoted fields are malformed under any delimiter but the file's own.
            if (candidates.isEmpty()) {
                throw e;
            }
        }
        return candidates.stream()
                .min(BEST_FIRST)
                .map(best -> skipTitle(best, candidates))
                .map(match -> new HeaderMatch(
                        source, StackedHeader.completeRules(match, rows, requiredColumns), match.missingColumns));
    }

    /**
     * A spreadsheet pads a title to the width of its table, so the title ties with a header that has no required column yet. Returns the
     * first tied candidate with more filled fields and the header of a resource, unless {@code best} has such a header.
     */
    private static HeaderMatch skipTitle(HeaderMatch best, List<HeaderMatch> candidates) {
        if (best.isComplete() || best.hasResourceHeader()) {
            return best;
        }
        return candidates.stream()
                .filter(match -> BEST_FIRST.compare(match, best) == 0
                        && match.countFilledFields() > best.countFilledFields()
                        && match.hasResourceHeader())
                .findFirst()
                .orElse(best);
    }

    private boolean hasResourceHeader() {
        return header.fields().stream()
                .anyMatch(field -> Aliases.findResource(field).isPresent());
    }

    long countFilledFields() {
        return header.fields().stream().filter(field -> !field.isEmpty()).count();
    }

    private static HeaderMatch matchRow(RowSource source, Row row, List<List<String>> requiredColumns) {
        return new HeaderMatch(
                source,
                row,
                requiredColumns.stream()
                        .filter(headers -> headers.stream().noneMatch(row::hasColumn))
                        .toList());
    }

    public boolean isComplete() {
        return missingColumns.isEmpty();
    }

    /** Describes the missing columns. {@code remedy} is a sentence. */
    public BadInputException createError(String remedy) {
        List<String> missingNames = missingColumns.stream()
                .map(headers -> quoteText(headers.get(0)))
                .toList();
        return BadInputException.forRow(
                header.number(),
                "the header has no column " + joinEntries(missingNames) + ". Its columns are "
                        + joinEntries(header.fields().stream()
                                .map(BadInputException::quoteText)
                                .toList())
                        + ". " + remedy);
    }
}
