package io.roundpack.model.input;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;

/** Writes .xlsx files. */
final class WorkbookFixture {
    private WorkbookFixture() {}

    /** Writes each semicolon-delimited text as a sheet, with numbers and booleans in their own cell types. A cell ^ is merged with the one above, a cell &lt; with the one on its left, and NUMBER~FORMAT has a number format. */
    static Path writeWorkbook(Path directory, Map<String, String> sheets) throws IOException {
        Path file = directory.resolve("export.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            sheets.forEach((name, text) -> {
                Worksheet sheet = workbook.newWorksheet(name);
                List<String> lines = text.lines().toList();
                for (int row = 0; row < lines.size(); row++) {
                    String[] fields = lines.get(row).split(";", -1);
                    for (int column = 0; column < fields.length; column++) {
                        if (fields[column].matches("[\\d.,]+")) {
                            sheet.value(row, column, Double.valueOf(fields[column].replace(",", "")));
                        } else if (fields[column].contains("~")) {
                            String[] parts = fields[column].split("~", 2);
                            sheet.value(row, column, Double.valueOf(parts[0]));
                            sheet.style(row, column)
                                    .format(parts[1].replace("\"", "&quot;"))
                                    .set();
                        } else if (fields[column].matches("True|False")) {
                            sheet.value(row, column, Boolean.valueOf(fields[column]));
                        } else if (fields[column].equals("^")) {
                            sheet.range(row - 1, column, row, column).merge();
                        } else if (fields[column].equals("<")) {
                            sheet.range(row, column - 1, row, column).merge();
                        } else if (fields[column].startsWith("=")) {
                            sheet.formula(row, column, fields[column].substring(1));
                        } else if (!fields[column].isEmpty()) {
                            sheet.value(row, column, fields[column]);
                        }
                    }
                }
            });
        }
        return file;
    }

    /** Replaces each match of {@code pattern} in an entry of the archive. */
    static void editPart(Path workbook, String part, String pattern, String replacement) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(workbook)) {
            Path path = archive.getPath(part);
            Files.writeString(path, Files.readString(path).replaceAll(pattern, replacement));
        }
    }
}
