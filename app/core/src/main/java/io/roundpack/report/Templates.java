package io.roundpack.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.html.HtmlEscapers;
import com.google.common.io.Resources;
import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.io.IOException;
import java.io.StringReader;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Renders the pages of this package, which escape every value. */
final class Templates {
    private static final Mustache.Compiler COMPILER = Mustache.compiler()
            .zeroIsFalse(true)
            .emptyStringIsFalse(true)
            .strictSections(true)
            // The test for an empty string formats the value of every section, and no page prints a whole record.
            .withFormatter(value -> value instanceof Record ? "record" : String.valueOf(value))
            .withEscaper(HtmlEscapers.htmlEscaper()::escape)
            .withLoader(partial -> new StringReader(readTemplate(partial)));

    private static final Map<String, Template> TEMPLATES = new ConcurrentHashMap<>();

    private Templates() {}

    static byte[] renderPage(String name, Object variables) throws IOException {
        if (!TEMPLATES.containsKey(name)) {
            TEMPLATES.put(name, COMPILER.compile(readTemplate(name)));
        }
        return requireNonNull(TEMPLATES.get(name)).execute(variables).getBytes(UTF_8);
    }

    private static String readTemplate(String name) throws IOException {
        return Resources.toString(Resources.getResource(Templates.class, name + ".mustache"), UTF_8);
    }
}
