package io.roundpack.drivers;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One change of a platform. */
public sealed interface Action {
    /** Returns the arguments of the command driver's program, which also identify the action in the journal. */
    List<String> listArguments();

    /** Returns the action for a message, with each name quoted. */
    String formatText();

    /** The inverse of {@link #listArguments}. */
    static Optional<Action> parseArguments(List<String> arguments) {
        if (arguments.size() == 4 && arguments.get(0).equals(Migration.VERB)) {
            return Optional.of(new Migration(arguments.get(1), arguments.get(2), arguments.get(3)));
        }
        return Arrays.stream(HostChange.Kind.values())
                .filter(kind -> arguments.size() == 2 && kind.formatVerb().equals(arguments.get(0)))
                .<Action>map(kind -> new HostChange(kind, arguments.get(1)))
                .findFirst();
    }

    /**
     * Moves one running or stopped VM.
     *
     * @param vmId the VM's {@code id}, or its name if it has none
     * @param toHost empty only in a running migration whose target the platform has not selected yet
     */
    record Migration(String vmId, String fromHost, String toHost) implements Action {
        private static final String VERB = "migrate";

        @Override
        public List<String> listArguments() {
            return List.of(VERB, vmId, fromHost, toHost);
        }

        @Override
        public String formatText() {
            return VERB + " " + quoteText(vmId) + " from " + quoteText(fromHost) + " to " + quoteText(toHost);
        }
    }

    /** Changes whether a host accepts new VMs, or its power state. */
    record HostChange(Kind kind, String host) implements Action {
        public enum Kind {
            DISABLE,
            ENABLE,
            POWER_OFF,
            POWER_ON;

            public String formatVerb() {
                return Ascii.toLowerCase(name()).replace('_', '-');
            }
        }

        @Override
        public List<String> listArguments() {
            return List.of(kind.formatVerb(), host);
        }

        @Override
        public String formatText() {
            return kind.formatVerb() + " " + quoteText(host);
        }
    }
}
