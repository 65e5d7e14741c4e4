package io.roundpack.drivers.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsTest {
    private static final Map<String, String> ENVIRONMENT =
            Map.of("GOVC_PASSWORD", "correct horse", "BMC_PASS", "battery", "PWD", "/srv", "USE_TOKEN", "1");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            login failed for password=hunter2 on h1              | login failed for password=*** on h1
            {"api_key": "two words", "host": "h1"}               | {"api_key": ***, "host": "h1"}
            Authorization: Bearer abc.def rejected               | Authorization: Bearer *** rejected
            PVEAPIToken=root@pam!night=1234-abcd                 | PVEAPIToken=***
            + ipmitool -U admin -P hunter2 -p 623 power off      | + ipmitool -U admin -P *** -p 623 power off
            Command ['bmc', '--password', 'a b', 'off'] failed   | Command ['bmc', '--password', ***, 'off'] failed
            sshpass -p hunter2 ssh -p 22 h1                      | sshpass -p *** ssh -p 22 h1
            GET https://admin:p@ss@vcenter/sdk failed            | GET https://admin:***@vcenter/sdk failed
            rejected correct horse and battery in /srv on h1     | rejected *** and *** in /srv on h1
            qemu+ssh://root@kvm1:22/system lacks the secret 'k1' | qemu+ssh://root@kvm1:22/system lacks the secret 'k1'
            """)
    void onlyTheCredentialsAreReplaced(String output, String expected) {
        assertThat(Credentials.redactText(output, ENVIRONMENT)).isEqualTo(expected);
    }
}
