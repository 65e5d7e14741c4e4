package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.proto.StoredMember;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.TerminalFailureException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A master that {@code --cluster} has replaced returns with its disk. */
class ReturnedMasterTest extends ReplicaFixture {
    private static final String CONFLICT_PROBLEM = "Restart the masters with the same --cluster";
    private static final String EXCLUDED_PROBLEM = "Waiting for the excluded master";
    private static final String SUPERSEDED_PROBLEM = "those of replaced masters";

    /** After a change of the members, the returned master 3 sends its list with each probe. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void masterWithoutAListKeepsTheAddressesOfItsClusterOption(boolean hasEmptyDisk) throws IOException {
        startClusterWithSpares(3);
        startWithList(List.of(3), 0, 1, 2);
        cluster.addMasters(3);
        cluster.removeMasters(2);
        cluster.stopMaster(2);
        ReplicaCluster.waitUntil(() -> Stream.of(0, 1, 3)
                .allMatch(index -> cluster.getMasterList(index).addresses().size() == 3));
        cluster.waitForRecovery();
        excludeMaster0(3);
        replaceMasters(0, 1, 4);
        cluster.stopAll();
        if (hasEmptyDisk) {
            deleteDirectory(cluster.getDirectory(1));
        } else {
            Damage.FLIPPED_BYTE.applyTo(listFiles(1, MemberBinding.MEMBER_FILE));
        }

        startWithList(List.of(3), 0, 1, 3);
        startWithList(List.of(1), 0, 1, 4);

        ReplicaCluster.waitUntil(() -> cluster.getMasterList(1).version() > 0);
        assertThat(cluster.getMasterList(1).addresses()).isEqualTo(cluster.listAddresses(List.of(0, 1, 4)));
        startWithList(List.of(0, 4), 0, 1, 4);
        commitRounds(1);
        assertNoCommitIsLost();
        assertNeverLeader(3);
    }

    /** Master 1 has an outdated {@code --cluster}, and reaches only the returned master 2, whose log excludes master 0. */
    @ParameterizedTest
    @ValueSource(strings = {"empty", "copy", "intact", "damaged log", "damaged log, no member"})
    void replacedMasterIsNotTheOnlyWitness(String disk) throws IOException {
        startClusterWithSpares(3);
        excludeMaster0(2);
        copyDirectory(cluster.getDirectory(1), root.resolve("backup"));
        replaceMasters(0, 1, 3);
        excludeMaster0(3);
        if (disk.startsWith("damaged log")) {
            Damage.FLIPPED_BYTE.applyTo(listFiles(1, "log_.*"));
        } else if (!disk.equals("intact")) {
            deleteDirectory(cluster.getDirectory(1));
        }
        if (disk.endsWith("member")) {
            Files.delete(cluster.getDirectory(1).resolve(MemberBinding.MEMBER_FILE));
        }
        if (disk.equals("copy")) {
            copyDirectory(root.resolve("backup"), cluster.getDirectory(1));
        }

        startWithList(List.of(1, 2), 0, 1, 2);

        assertNoLeaderWithProblem(EXCLUDED_PROBLEM, 1, 2);
        cluster.restartWithListedMasters(1, 0, 1, 3);
        startWithList(List.of(0, 3), 0, 1, 3);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** An image keeps the file {@code lock}, so only master 0 knows of the replacement. */
    @Test
    void imageOfADiskWaitsWhileTheExcludedMasterHasOtherAddresses() throws IOException {
        startClusterWithSpares(3);
        excludeMaster0(2);
        copyDirectory(cluster.getDirectory(1), root.resolve("backup"));
        replaceMasters(0, 1, 3);
        cluster.stopAll();
        restoreImage(1);

        startWithList(List.of(0, 3), 0, 1, 3);
        startWithList(List.of(1, 2), 0, 1, 2);

        assertNoLeaderWithProblem(CONFLICT_PROBLEM, 1, 2);
        assertThat(cluster.getStatus(1).problem()).startsWith("Waiting for the other masters");
        cluster.restartWithListedMasters(1, 0, 1, 3);
        assertNoCommitIsLost();
    }

    /** The masters 3 and 4 are a majority, and the first three masters would be another with their first {@code --cluster}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoReplacedMastersFormNoMajorityWithTheThird(boolean hasEmptyDisk) throws IOException {
        startClusterWithSpares(3);
        replaceMasters(0, 1, 3);
        replaceMasters(4, 1, 3);
        cluster.stopMaster(1);
        commitRounds(1);
        if (hasEmptyDisk) {
            deleteDirectory(cluster.getDirectory(1));
        }

        startWithList(List.of(0, 1, 2), 0, 1, 2);

        assertNoLeaderWithProblem(SUPERSEDED_PROBLEM, 1, 0, 2);
        assertNoCommitIsLost();
    }

    /** The masters 5, 6 and 7 are a majority of five, and so would be the first five. */
    @Test
    void threeReplacedMastersOfFiveFormNoMajority() throws IOException {
        startClusterWithSpares(5);
        replaceMasters(0, 1, 2, 5, 6);
        replaceMasters(0, 1, 7, 5, 6);
        cluster.stopMaster(0);
        cluster.stopMaster(1);
        commitRounds(1);

        startWithList(List.of(0, 1, 2, 3, 4), 0, 1, 2, 3, 4);

        assertNoLeaderWithProblem(SUPERSEDED_PROBLEM, 0, 1, 2, 3, 4);
        assertNoCommitIsLost();
    }

    /** The list of the returned master 1 has two members, and the cluster has grown to three since. */
    @Test
    void emptyMasterTakesNoListOfTwoWithAnUnlistedMember() throws IOException {
        startClusterWithSpares(3);
        cluster.removeMasters(2);
        cluster.stopMaster(2);
        cluster.waitForRecovery();
        replaceMasters(0, 3);
        startWithList(List.of(4), 0, 3, 4);
        cluster.addMasters(4);
        commitRounds(1);
        cluster.waitForRecovery();
        cluster.stopAll();
        deleteDirectory(cluster.getDirectory(0));

        startWithList(List.of(1), 0, 1);
        startWithList(List.of(0), 0, 3, 4);

        assertNeverLeader(0, 1);
        assertThat(cluster.getMasterList(0).addresses()).isEqualTo(cluster.listAddresses(List.of(0, 3, 4)));
        startWithList(List.of(3, 4), 0, 3, 4);
        assertNoCommitIsLost();
    }

    /** The leader keeps running, and its calls still reach the others. */
    @Test
    void leaderWhoseNameLeadsToItsSuccessorIsRefused() throws IOException {
        startClusterWithSpares(3);
        int replacedIndex = cluster.waitForLeader();
        cluster.shareAddress(3, replacedIndex);
        cluster.startMaster(3, StartMode.JOIN);

        cluster.resolveAddress((replacedIndex + 1) % 3, replacedIndex, 3);
        cluster.resolveAddress((replacedIndex + 2) % 3, replacedIndex, 3);

        ReplicaCluster.waitUntil(() -> cluster.getStatus(3).problem().isEmpty()
                && !cluster.getLeaders().contains(replacedIndex));
        commitRounds(1);
        assertNeverLeader(replacedIndex);
        assertNoCommitIsLost();
    }

    /** The successor and one master would be a majority, and so would the replaced master and the other. */
    @Test
    void successorWaitsWhileItsNameLeadsOneMasterToTheReplacedOne() throws IOException {
        startClusterWithSpares(3);
        int leaderIndex = cluster.waitForLeader();
        int replacedIndex = (leaderIndex + 1) % 3;
        cluster.shareAddress(3, replacedIndex);
        cluster.startMaster(3, StartMode.JOIN);

        cluster.resolveAddress(leaderIndex, replacedIndex, 3);

        waitForProblem(3, "another data directory");
        assertNeverLeader(3);
        assertThat(cluster.getStatus(3).appliedIndex()).isNegative();
        cluster.resolveAddress((leaderIndex + 2) % 3, replacedIndex, 3);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(3).problem().isEmpty());
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** Only the leader and the successor have the last commit. The replaced master has noticed nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"unchanged", "copy", "empty"})
    void runningMasterWhoseNameLeadsBackToItCountsAsAnOldDisk(String laggingDisk) throws IOException {
        startClusterWithSpares(3);
        int replacedIndex = (cluster.waitForLeader() + 1) % 3;
        List<Integer> otherIndexes = List.of((replacedIndex + 1) % 3, (replacedIndex + 2) % 3);
        otherIndexes.forEach(this::waitForConfirmedDirectory);
        cluster.shareAddress(3, replacedIndex);
        cluster.startMaster(3, StartMode.JOIN);
        for (int index : otherIndexes) {
            cluster.cutCalls(replacedIndex, index);
            cluster.resolveAddress(index, replacedIndex, 3);
        }
        cluster.waitForStatuses(() -> Stream.concat(Stream.of(3), otherIndexes.stream())
                .allMatch(index -> cluster.getStatus(index).problem().isEmpty()));
        int laggingIndex = otherIndexes.get(cluster.waitForLeader() == otherIndexes.get(0) ? 1 : 0);
        int currentIndex = 3 - replacedIndex - laggingIndex;
        if (!laggingDisk.equals("unchanged")) {
            waitForConfirmedDirectory(3);
            cluster.stopMaster(laggingIndex);
            copyDirectory(cluster.getDirectory(laggingIndex), root.resolve("backup"));
            deleteDirectory(cluster.getDirectory(laggingIndex));
            if (laggingDisk.equals("copy")) {
                copyDirectory(root.resolve("backup"), cluster.getDirectory(laggingIndex));
            }
            cluster.startMaster(laggingIndex, StartMode.JOIN);
            cluster.waitForStatuses(() -> Stream.of(3, laggingIndex, currentIndex)
                    .allMatch(index -> cluster.getStatus(index).problem().isEmpty()));
            waitForConfirmedDirectory(laggingIndex);
        }
        cluster.dropEntries(laggingIndex, entry -> true);
        commitRounds(1);
        cluster.isolateMaster(currentIndex);
        cluster.isolateMaster(3);
        cluster.dropEntries(laggingIndex, entry -> false);

        cluster.resolveAddress(laggingIndex, replacedIndex, replacedIndex);
        // The lagging master probes first, while the replaced one still has the id of its earlier directory.
        assertNeverLeader(replacedIndex);
        cluster.connectMasters(laggingIndex, replacedIndex);

        cluster.waitForStatuses(() -> cluster.getStatus(replacedIndex).role() != Role.FOLLOWER
                || cluster.getLeaders().contains(laggingIndex));
        assertNeverLeader(laggingIndex, replacedIndex);
        cluster.stopMaster(3);
        cluster.resolveAddress(currentIndex, replacedIndex, replacedIndex);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** A known issue: both disks are old, and nothing that they reach shows it. */
    @Test
    void imageOfADiskFormsNoMajorityWithAReplacedMaster() throws IOException {
        startClusterWithSpares(3);
        excludeMaster0(2);
        copyDirectory(cluster.getDirectory(1), root.resolve("backup"));
        replaceMasters(0, 1, 3);
        cluster.stopAll();
        restoreImage(1);

        startWithList(List.of(1, 2), 0, 1, 2);

        expectFailureOfNeverLeader(1, 2);
    }

    /** A known issue: neither replaced master has seen a replacement. */
    @Test
    void twoMastersThatTrustDiskHasReplacedFormNoMajorityWithAnEmptyThird() throws IOException {
        startClusterWithSpares(3);
        excludeMaster0(2);
        cluster.setListedMasters(1, 3, 1, 4);
        cluster.startMaster(1, StartMode.TRUST_DISK);
        startWithList(List.of(3, 4), 3, 1, 4);
        cluster.waitForRecovery();
        cluster.stopMaster(1);
        commitRounds(1);
        deleteDirectory(cluster.getDirectory(1));

        startWithList(List.of(0, 1, 2), 0, 1, 2);

        expectFailureOfNeverLeader(0, 1, 2);
    }

    private void expectFailureOfNeverLeader(Integer... indexes) {
        assertThatThrownBy(
                        () -> await().atMost(Duration.ofMinutes(1))
                                .during(Duration.ofSeconds(55))
                                .failFast(() -> !Collections.disjoint(cluster.getLeaders(), List.of(indexes)))
                                .until(() -> true),
                        "No second leader was elected: use assertNeverLeader, and remove the row of README.md.")
                .isInstanceOf(TerminalFailureException.class);
    }

    /** The first of {@code indexes} has to report {@code expectedProblem}. */
    private void assertNoLeaderWithProblem(String expectedProblem, Integer... indexes) {
        ReplicaCluster.waitUntil(() -> cluster.getStatus(indexes[0]).problem().contains(expectedProblem)
                || !Collections.disjoint(cluster.getLeaders(), List.of(indexes)));
        assertNeverLeader(indexes);
        waitForProblem(indexes[0], expectedProblem);
    }

    private void startClusterWithSpares(int initialMasterCount) throws IOException {
        cluster = new ReplicaCluster(
                root, initialMasterCount, /* masterCount= */ initialMasterCount == 3 ? 5 : 8, SNAPSHOT_INTERVAL);
        startMasters();
        cluster.waitForRecovery();
    }

    /** Stops all masters once the logs of master 1 and of {@code otherIndex} end in the exclusion and a later commit. */
    private void excludeMaster0(int otherIndex) throws IOException {
        cluster.stopMaster(0);
        waitForProblem(1, "The quorum excludes");
        waitForProblem(otherIndex, "The quorum excludes");
        commitRounds(1);
        cluster.stopAll();
    }

    /** Restarts the cluster with these masters, and returns once each has recorded the directories of the others. */
    private void replaceMasters(Integer... indexes) throws IOException {
        cluster.stopAll();
        startWithList(List.of(indexes), indexes);
        cluster.waitForRecovery();
        commitRounds(1);
        ReplicaCluster.waitUntil(() -> {
            List<StoredMember> members = Stream.of(indexes)
                    .map(index -> MemberBinding.readMember(cluster.getDirectory(index))
                            .orElseThrow())
                    .toList();
            return members.stream()
                    .allMatch(member -> members.stream()
                            .allMatch(other -> other.equals(member)
                                    || member.getDirectoryByIndexMap().values().stream()
                                            .anyMatch(directory ->
                                                    directory.getId().equals(other.getFileIdentity()))));
        });
        List.of(indexes).forEach(this::waitForAppliedEntries);
    }

    private void startWithList(List<Integer> indexes, Integer... listedMasters) throws IOException {
        for (int index : indexes) {
            cluster.setListedMasters(index, listedMasters);
            cluster.startMaster(index, StartMode.JOIN);
        }
    }
}
