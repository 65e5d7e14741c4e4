package io.roundpack.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.html.HtmlEscapers;
import com.google.common.io.Resources;
import com.samskivert.mustache.Mustache;
import java.io.IOException;
import java.io.StringReader;

/** Renders the pages of this package, which escape every value. */
final class Templates {
    private Templates() {}

    static byte[] renderPage(String name, Object variables) throws IOException {
        return Mustache.compiler()
                .zeroIsFalse(true)
                .emptyStringIsFalse(true)
                .strictSections(true)
                .withEscaper(HtmlEscapers.htmlEscaper()::escape)
                .withLoader(partial -> new StringReader(readTemplate(partial)))
                .compile(readTemplate(name))
                .execute(variables)
                .getBytes(UTF_8);
    }

    private static String readTemplate(String name) throws IOException {
        return Resources.toString(Resources.getResource(Templates.class, name + ".mustache"), UTF_8);
    }
}
