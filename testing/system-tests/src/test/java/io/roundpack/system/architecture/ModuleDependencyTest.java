package io.roundpack.system.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Enforces the layers of docs/architecture.md. The compiler sees only what a module's pom.xml brings in. */
class ModuleDependencyTest {
    private static final Path ROOT = Path.of("../..");
    private static final String ARTIFACT_PREFIX = "roundpack-";

    /** The direct dependencies of each module's main code, without the prefix of their artifact ids. */
    private static final Map<String, List<String>> DEPENDENCIES = new HashMap<>();

    @BeforeAll
    static void readModules() throws IOException {
        for (String directory : selectTexts(ROOT.resolve("pom.xml"), "/project/modules/module")) {
            Path pom = ROOT.resolve(directory).resolve("pom.xml");
            DEPENDENCIES.put(
                    selectTexts(pom, "/project/artifactId").get(0),
                    selectTexts(
                            pom,
                            "/project/dependencies/dependency[groupId='io.roundpack' and not(scope='test')]/artifactId"));
        }
    }

    private static List<String> selectTexts(Path pom, String expression) throws IOException {
        try {
            NodeList nodes = (NodeList) XPathFactory.newInstance()
                    .newXPath()
                    .evaluate(
                            expression,
                            DocumentBuilderFactory.newInstance()
                                    .newDocumentBuilder()
                                    .parse(pom.toFile()),
                            XPathConstants.NODESET);
            List<String> texts = new ArrayList<>();
            for (int index = 0; index < nodes.getLength(); index++) {
                texts.add(nodes.item(index).getTextContent().replace(ARTIFACT_PREFIX, ""));
            }
            return texts;
        } catch (ParserConfigurationException | SAXException | XPathExpressionException e) {
            throw new IOException("Cannot read " + pom, e);
        }
    }

    private static Set<String> findTransitiveDependencies(String module) {
        Set<String> modules = new TreeSet<>();
        for (String dependency : Objects.requireNonNull(DEPENDENCIES.get(module), module)) {
            modules.add(dependency);
            modules.addAll(findTransitiveDependencies(dependency));
        }
        return modules;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            records          | ''
            model            | records
            formats-output   | model records
            formats-input    | formats-output model records
            drivers          | formats-input formats-output model records
            verifier         | formats-output model records store
            packing          | model records search-api
            migration        | packing model records search-api
            search-api       | ''
            store            | ''
            batch-api        | store
            engine           | batch-api search-api records store
            rpc              | store
            batch-cluster    | batch-api rpc store
            batch-slurm      | batch-api store
            store-replicated | rpc store
            service          | engine batch-api batch-cluster search-api records rpc store store-replicated
            simulation       | engine batch-api batch-cluster search-api records rpc store
            """)
    void aModuleReachesOnlyItsLayers(String module, String allowedModules) {
        assertThat(findTransitiveDependencies(module)).isSubsetOf(allowedModules.split(" "));
    }

    @Test
    void theJavaApiDoesNotReachTheExecutionOfPlans() {
        assertThat(findTransitiveDependencies("app")).doesNotContain("drivers", "apply", "cli");
    }

    @Test
    void theCommandsReachEveryShippedModuleAndNoOther() {
        Set<String> otherModules = new TreeSet<>(DEPENDENCIES.keySet());
        otherModules.removeAll(findTransitiveDependencies("cli"));

        assertThat(otherModules).containsExactly("bench", "cli", "simulation", "system-tests");
    }
}
