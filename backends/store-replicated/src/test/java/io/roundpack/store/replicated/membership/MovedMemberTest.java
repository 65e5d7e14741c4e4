package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code --cluster} gives a member another address, without a change of the members. */
class MovedMemberTest extends ReplicaFixture {
    private static final String CONFLICT_PROBLEM = "Restart the masters with the same --cluster";

    /** The masters 0 and 3 would be a majority, and so would 1 and 2. */
    @Test
    void lostMasterThatReturnsDuringItsReplacementFormsNoSecondQuorum() throws IOException {
        startThreeOfFourMasters();
        cluster.stopAll();
        cluster.startMaster(1, StartMode.JOIN);
        startWithList(List.of(3, 0), 0, 1, 3);
        cluster.startMaster(2, StartMode.JOIN);

        assertNeverLeader(0, 1, 2, 3);
        waitForProblem(0, CONFLICT_PROBLEM);

        cluster.restartWithListedMasters(1, 0, 1, 3);
        commitRounds(1);
        waitForProblem(2, CONFLICT_PROBLEM);
        assertNoCommitIsLost();
    }

    /** The masters 0, 3 and 5 would be a majority, and so would 1, 2 and 4. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyMastersWithANewAddressWaitForTheOthersToHaveIt(boolean restartsOthers) throws IOException {
        cluster = new ReplicaCluster(root, /* initialMasterCount= */ 5, /* masterCount= */ 6, SNAPSHOT_INTERVAL);
        startMasters();
        cluster.stopMaster(4);
        for (int index = 0; restartsOthers && index < 3; index++) {
            cluster.restartWithListedMasters(index, 0, 1, 2, 3, 4);
            int restartedIndex = index;
            ReplicaCluster.waitUntil(() -> cluster.getStatus(restartedIndex).role() != Role.RECOVERING);
        }
        cluster.stopMaster(3);
        deleteDirectory(cluster.getDirectory(3));

        startWithList(List.of(3, 5), 0, 1, 2, 3, 5);

        waitForProblem(3, CONFLICT_PROBLEM);
        commitRounds(1);
        assertNeverLeader(3, 5);
        assertThat(Stream.of(3, 5).map(cluster::getStatus)).allMatch(status -> status.appliedIndex() < 0);
        for (int index = 0; index < 3; index++) {
            cluster.restartWithListedMasters(index, 0, 1, 2, 3, 5);
        }
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** Master 1 has an alias of its own, or shares that of master 0 without ever having reached master 2 by it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mastersWithAliasesRestartWithoutTheThird(boolean sharesAlias) throws IOException {
        startCluster(3);
        cluster.setAlias(/* caller= */ 0, /* callee= */ 2, "first");
        cluster.restartWithListedMasters(0, 0, 1, 2);
        cluster.waitForRecovery();
        if (!sharesAlias) {
            cluster.setAlias(/* caller= */ 1, /* callee= */ 2, "second");
            cluster.restartWithListedMasters(1, 0, 1, 2);
            cluster.waitForRecovery();
            ReplicaCluster.waitUntil(() -> Stream.of(0, 1)
                    .allMatch(index -> MemberBinding.readMember(cluster.getDirectory(index))
                                    .orElseThrow()
                                    .getReportedAddressByAliasCount()
                            == 1));
        }
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);

        if (sharesAlias) {
            cluster.setAlias(/* caller= */ 1, /* callee= */ 2, "first");
        } else {
            cluster.restartWithListedMasters(0, 0, 1, 2);
        }
        cluster.restartWithListedMasters(1, 0, 1, 2);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void replacedMasterThatHasKeptRunningGetsNoVote() throws IOException {
        startThreeOfFourMasters();
        cluster.stopMaster(0);
        cluster.stopMaster(1);
        cluster.isolateMaster(2);
        startWithList(List.of(0, 1, 3), 0, 1, 3);
        ReplicaCluster.waitUntil(() -> !cluster.getLeaders().contains(2));
        commitRounds(1);
        cluster.healNetwork();

        ReplicaCluster.waitUntil(() -> cluster.getStatus(2).problem().contains("No contact"));

        assertNeverLeader(2);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberMovesToTheAddressOfARemovedMaster(boolean keepsDirectory) throws IOException {
        replaceMaster2ByMaster3();
        deleteDirectory(cluster.getDirectory(2));
        if (keepsDirectory) {
            Files.move(cluster.getDirectory(3), cluster.getDirectory(2));
        }

        startWithList(List.of(0, 1, 2), 0, 1, 2);

        cluster.waitForRecovery();
        assertThat(cluster.getMasterList(0).addresses()).isEqualTo(cluster.listAddresses(List.of(0, 1, 2)));
        assertNoCommitIsLost();
    }

    @Test
    void outdatedClusterOptionMovesNoMemberToARemovedMasterThatStillRuns() throws IOException {
        replaceMaster2ByMaster3();
        startWithList(List.of(0, 1, 2), 0, 1, 2);
        assertNeverLeader(0, 1, 2);
        assertNeverLeader(0, 1, 2);

        cluster.startMaster(3, StartMode.JOIN);

        assertNoCommitIsLost();
        assertThat(cluster.getMasterList(0).addresses()).isEqualTo(cluster.listAddresses(List.of(0, 1, 3)));
    }

    /** Neither a restored directory nor one of release 0.7.0 has a list of members. */
    @Test
    void singleMasterWithoutAListStartsWithItsFutureList() throws IOException {
        cluster = new ReplicaCluster(root, /* initialMasterCount= */ 1, /* masterCount= */ 3, SNAPSHOT_INTERVAL);
        startMasters();
        cluster.stopAll();
        Files.delete(cluster.getDirectory(0).resolve(MemberBinding.MEMBER_FILE));

        startWithList(List.of(0), 0, 1, 2);
        waitForProblem(0, "They must answer");
        startWithList(List.of(1, 2), 0, 1, 2);
        cluster.addMasters(1, 2);

        assertNoCommitIsLost();
    }

    private void startThreeOfFourMasters() throws IOException {
        cluster = new ReplicaCluster(root, /* initialMasterCount= */ 3, /* masterCount= */ 4, SNAPSHOT_INTERVAL);
        startMasters();
    }

    /** Stops all masters afterwards. */
    private void replaceMaster2ByMaster3() throws IOException {
        startThreeOfFourMasters();
        cluster.startMaster(3, StartMode.JOIN);
        cluster.addMasters(3);
        cluster.removeMasters(2);
        ReplicaCluster.waitUntil(() -> Stream.of(0, 1, 3)
                .allMatch(index -> cluster.getStatus(index).problem().isEmpty()
                        && cluster.getMasterList(index).addresses().size() == 3));
        cluster.stopAll();
    }

    private void startWithList(List<Integer> indexes, Integer... listedMasters) throws IOException {
        for (int index : indexes) {
            cluster.setListedMasters(index, listedMasters);
            cluster.startMaster(index, StartMode.JOIN);
        }
    }
}
