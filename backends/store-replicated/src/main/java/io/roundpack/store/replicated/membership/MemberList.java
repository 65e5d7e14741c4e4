package io.roundpack.store.replicated.membership;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.store.replicated.proto.MemberListRecord;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.MemberListRecord.Member.Role;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** One version of the list of a cluster's masters. Each {@code with} method but {@link #withAddresses} gives the next one. */
public record MemberList(MemberListRecord record) {
    /** The list of a master that knows no cluster. */
    static final MemberList EMPTY = new MemberList(MemberListRecord.getDefaultInstance());

    public static MemberList createInitialList(List<HostAndPort> addresses) {
        MemberListRecord.Builder record = MemberListRecord.newBuilder().setNextIndex(addresses.size());
        for (int index = 0; index < addresses.size(); index++) {
            record.addMembersBuilder()
                    .setIndex(index)
                    .setAddress(addresses.get(index).toString());
        }
        return new MemberList(record.build());
    }

    public static HostAndPort parseAddress(Member member) {
        return HostAndPort.fromString(member.getAddress());
    }

    public long getVersion() {
        return record.getVersion();
    }

    public List<Member> getMembers() {
        return record.getMembersList();
    }

    public List<HostAndPort> listAddresses() {
        return List.copyOf(Lists.transform(getMembers(), MemberList::parseAddress));
    }

    public Optional<Member> findMember(HostAndPort address) {
        return findMember(member -> member.getAddress().equals(address.toString()));
    }

    public Optional<Member> findMember(int index) {
        return findMember(member -> member.getIndex() == index);
    }

    /** Returns the member that is joining or leaving. */
    Optional<Member> findChangingMember() {
        return findMember(member -> member.getRole() == Role.ROLE_JOINING || member.getRole() == Role.ROLE_LEAVING);
    }

    public boolean isFormerAddress(HostAndPort address) {
        return record.getFormerAddressesList().contains(address.toString());
    }

    /** Returns whether every member is a voter. */
    public boolean isSettled() {
        return getMembers().stream().allMatch(member -> member.getRole() == Role.ROLE_VOTER);
    }

    /** Returns the indexes of the voters before the change in progress. */
    public ImmutableSet<Integer> getOldVoters() {
        return selectIndexes(Set.of(Role.ROLE_VOTER, Role.ROLE_LEAVING));
    }

    /** Returns the indexes of the voters after the change in progress. */
    ImmutableSet<Integer> getNewVoters() {
        return selectIndexes(Set.of(Role.ROLE_VOTER, Role.ROLE_JOINING));
    }

    /** Returns this version with the members, in their order, at {@code addresses}. */
    MemberList withAddresses(List<HostAndPort> addresses) {
        MemberListRecord.Builder changed = record.toBuilder();
        for (int position = 0; position < addresses.size(); position++) {
            changed.getMembersBuilder(position)
                    .setAddress(addresses.get(position).toString());
        }
        return new MemberList(removeFormerAddresses(changed, addresses));
    }

    MemberList withLearners(List<HostAndPort> addresses) {
        MemberListRecord.Builder next = createNextVersion();
        for (HostAndPort address : addresses) {
            next.addMembersBuilder()
                    .setIndex(next.getNextIndex())
                    .setAddress(address.toString())
                    .setRole(Role.ROLE_LEARNER);
            next.setNextIndex(next.getNextIndex() + 1);
        }
        return new MemberList(removeFormerAddresses(next, addresses));
    }

    private MemberListRecord removeFormerAddresses(MemberListRecord.Builder changed, List<HostAndPort> addresses) {
        changed.clearFormerAddresses();
        record.getFormerAddressesList().stream()
                .filter(address -> !addresses.contains(HostAndPort.fromString(address)))
                .forEach(changed::addFormerAddresses);
        return changed.build();
    }

    MemberList withRole(int index, Role role) {
        MemberListRecord.Builder next = createNextVersion();
        next.getMembersBuilderList().stream()
                .filter(member -> member.getIndex() == index)
                .forEach(member -> member.setRole(role));
        return new MemberList(next.build());
    }

    MemberList withoutMembers(Collection<Integer> indexes) {
        MemberListRecord.Builder next = createNextVersion().clearMembers();
        for (Member member : getMembers()) {
            if (indexes.contains(member.getIndex())) {
                next.addFormerAddresses(member.getAddress());
            } else {
                next.addMembers(member);
            }
        }
        return new MemberList(next.build());
    }

    ImmutableSet<Integer> selectIndexes(Set<Role> roles) {
        return getMembers().stream()
                .filter(member -> roles.contains(member.getRole()))
                .map(Member::getIndex)
                .collect(toImmutableSet());
    }

    private Optional<Member> findMember(Predicate<Member> condition) {
        return getMembers().stream().filter(condition).findFirst();
    }

    private MemberListRecord.Builder createNextVersion() {
        return record.toBuilder().setVersion(getVersion() + 1);
    }
}
