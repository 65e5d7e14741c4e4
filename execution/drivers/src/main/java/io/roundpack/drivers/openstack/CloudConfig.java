package io.roundpack.drivers.openstack;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Ascii;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/** The address and the credentials of one cloud, by their keys in clouds.yaml. No message shows a secret. */
public final class CloudConfig {
    private static final String VARIABLE_PREFIX = "OS_";

    private final Map<String, String> values;
    /** Completes "... is missing from". */
    private final String origin;

    private CloudConfig(Map<String, String> values, String origin) {
        this.values = Map.copyOf(values);
        this.origin = origin;
    }

    /**
     * Reads the entry {@code cloudName}, or else that of OS_CLOUD, from clouds.yaml and secure.yaml. Without a name, it reads
     * the other OS_ variables of {@code environment}. OS_REGION_NAME applies in both cases.
     *
     * @throws BadInputException if the files lack the entry, or are malformed
     */
    public static CloudConfig readConfig(Optional<String> cloudName, Map<String, String> environment)
            throws IOException {
        Map<String, String> values = new HashMap<>();
        Optional<String> name = cloudName.or(() -> findVariable(environment, "OS_CLOUD"));
        if (name.isEmpty()) {
            environment.forEach((key, value) -> {
                if (key.startsWith(VARIABLE_PREFIX)) {
                    values.put(Ascii.toLowerCase(key.substring(VARIABLE_PREFIX.length())), value);
                }
            });
            return new CloudConfig(values, "the OS_ variables. Set them, or name an entry of clouds.yaml with --cloud");
        }
        Path file = findFile(environment, "OS_CLIENT_CONFIG_FILE", "clouds.yaml")
                .orElseThrow(() -> new BadInputException("cloud " + quoteText(name.get())
                        + " requires a clouds.yaml in the working directory, ~/.config/openstack or /etc/openstack."));
        addValues(
                findEntry(file, name.get())
                        .orElseThrow(
                                () -> new BadInputException(file + " has no cloud " + quoteText(name.get()) + ".")),
                values);
        Optional<Path> secureFile = findFile(environment, "OS_CLIENT_SECURE_FILE", "secure.yaml");
        if (secureFile.isPresent()) {
            findEntry(secureFile.get(), name.get()).ifPresent(entry -> addValues(entry, values));
        }
        CloudConfig config = new CloudConfig(values, "cloud " + quoteText(name.get()) + " of " + file);
        return findVariable(environment, "OS_REGION_NAME")
                .map(config::withRegion)
                .orElse(config);
    }

    /** The command openstack prefers the variable, and an older job may rely on the entry, so a conflict is refused. */
    private CloudConfig withRegion(String region) {
        String entryRegion = findValue("region_name").orElse(region);
        if (!entryRegion.equals(region)) {
            throw new BadInputException("OS_REGION_NAME (" + quoteText(region) + ") differs from region_name ("
                    + quoteText(entryRegion) + ") of " + origin + ". Remove one of them.");
        }
        Map<String, String> regionValues = new HashMap<>(values);
        regionValues.put("region_name", region);
        return new CloudConfig(regionValues, origin);
    }

    private static Optional<String> findVariable(Map<String, String> environment, String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
    }

    private static Optional<Path> findFile(Map<String, String> environment, String variable, String fileName) {
        List<Path> files = new ArrayList<>(List.of(Path.of(fileName)));
        findVariable(environment, "XDG_CONFIG_HOME")
                .or(() -> findVariable(environment, "HOME").map(home -> home + "/.config"))
                .ifPresent(directory -> files.add(Path.of(directory, "openstack", fileName)));
        files.add(Path.of("/etc/openstack", fileName));
        return findVariable(environment, variable)
                .map(Path::of)
                .or(() -> files.stream().filter(Files::exists).findFirst());
    }

    /** Reads nodes, so that a password such as 0123 stays a text. */
    private static Optional<Node> findEntry(Path file, String cloudName) throws IOException {
        try (Reader reader = Files.newBufferedReader(file)) {
            LoaderOptions options = new LoaderOptions();
            options.setMergeOnCompose(true);
            return Optional.ofNullable(new Yaml(options).compose(reader))
                    .flatMap(root -> findChild(root, "clouds"))
                    .flatMap(clouds -> findChild(clouds, cloudName));
        } catch (YAMLException e) {
            // The exception quotes the line, which may hold a password.
            throw new BadInputException(file + " is not valid YAML"
                    + (e instanceof MarkedYAMLException marked && marked.getProblemMark() != null
                            ? " in line " + (marked.getProblemMark().getLine() + 1) + "."
                            : "."));
        }
    }

    private static Optional<Node> findChild(Node node, String key) {
        return node instanceof MappingNode mapping
                ? mapping.getValue().stream()
                        .filter(entry -> entry.getKeyNode() instanceof ScalarNode scalar
                                && scalar.getValue().equals(key))
                        .map(entry -> entry.getValueNode())
                        .findFirst()
                : Optional.empty();
    }

    /** Adds the scalars of {@code node}, and those under its key auth. */
    private static void addValues(Node node, Map<String, String> values) {
        if (node instanceof MappingNode mapping) {
            mapping.getValue().forEach(entry -> {
                if (entry.getKeyNode() instanceof ScalarNode key
                        && entry.getValueNode() instanceof ScalarNode value
                        && !value.getTag().equals(Tag.NULL)) {
                    values.put(key.getValue().replace('-', '_'), value.getValue());
                }
            });
            findChild(node, "auth").ifPresent(auth -> addValues(auth, values));
        }
    }

    Optional<String> findValue(String key) {
        return findVariable(values, key);
    }

    private String getValue(String key) {
        return findValue(key).orElseThrow(() -> new BadInputException(key + " is missing from " + origin + "."));
    }

    /** Returns the address of version 3 of Keystone's API, without a final slash. */
    String getIdentityUrl() {
        String url = getValue("auth_url").replaceFirst("(/v3)?/*$", "/v3");
        try {
            URI uri = URI.create(url);
            if (uri.getHost() != null && uri.getUserInfo() == null && url.matches("https?://.*")) {
                return url;
            }
        } catch (IllegalArgumentException e) {
            // Its message would repeat the value.
        }
        throw new BadInputException("auth_url of " + origin + " must be an http or https URL without a user.");
    }

    String getInterface() {
        return findValue("interface")
                .or(() -> findValue("endpoint_type"))
                .orElse("public")
                .replaceFirst("URL$", "");
    }

    /** Returns the body of a request for a token. */
    Map<String, Object> createTokenRequest() {
        String type = findValue("auth_type")
                .orElse(findValue("application_credential_secret").isPresent() ? "applicationcredential" : "password");
        return switch (type.replaceFirst("^v3", "")) {
            case "password" -> {
                Map<String, Object> user = describeUser();
                user.put("password", getValue("password"));
                yield Map.of(
                        "auth",
                        Map.of("identity", createIdentity("password", Map.of("user", user)), "scope", createScope()));
            }
            case "applicationcredential" -> {
                Map<String, Object> credential = new HashMap<>(
                        findValue("application_credential_name").isPresent()
                                ? Map.of("name", getValue("application_credential_name"), "user", describeUser())
                                : Map.of("id", getValue("application_credential_id")));
                credential.put("secret", getValue("application_credential_secret"));
                yield Map.of("auth", Map.of("identity", createIdentity("application_credential", credential)));
            }
            default ->
                throw new BadInputException("auth_type (" + quoteText(type)
                        + ") must be password or v3applicationcredential, with which a token can be renewed.");
        };
    }

    private static Map<String, Object> createIdentity(String method, Map<String, Object> details) {
        return Map.of("methods", List.of(method), method, details);
    }

    private Map<String, Object> describeUser() {
        return describeEntity("user", "username");
    }

    private Map<String, Object> createScope() {
        return Map.of("project", describeEntity("project", "project_name"));
    }

    /** Identifies a user or a project by its id, or else by its name and its domain. */
    private Map<String, Object> describeEntity(String kind, String nameKey) {
        if (findValue(kind + "_id").isPresent()) {
            return new HashMap<>(Map.of("id", getValue(kind + "_id")));
        }
        String name = getValue(nameKey);
        Map<String, String> domain = findDomain(kind + "_domain")
                .or(() -> findDomain("domain"))
                .orElse(Map.of("id", findValue("default_domain").orElse("default")));
        return new HashMap<>(Map.of("name", name, "domain", domain));
    }

    private Optional<Map<String, String>> findDomain(String prefix) {
        return findValue(prefix + "_id")
                .map(id -> Map.of("id", id))
                .or(() -> findValue(prefix + "_name").map(name -> Map.of("name", name)));
    }
}
