package io.roundpack.model;

import static com.google.common.base.Preconditions.checkPositionIndex;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.AbstractSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the hosts of a cluster in the order of their names, and creates sets of them with one bit for each host. A rule that bars a
 * few hosts gives a VM a set of nearly all, and thousands of VMs may each have another.
 */
public final class HostNames {
    /** A set of at most this size is an ordinary one. */
    private static final int MAX_LISTED_COUNT = 64;

    /** Equal numberings are one object, so that their sets are compared by their bits. */
    private static final Interner<HostNames> INTERNER = Interners.newWeakInterner();

    private final ImmutableList<String> names;
    private final Map<String, Integer> indexByName = new HashMap<>();
    private final int hashSum;
    private final Interner<Subset> subsets = Interners.newWeakInterner();

    private HostNames(Collection<String> names) {
        this.names = ImmutableSortedSet.copyOf(names).asList();
        this.names.forEach(name -> indexByName.put(name, indexByName.size()));
        hashSum = indexByName.keySet().hashCode();
    }

    public static HostNames numberNames(Collection<String> names) {
        return INTERNER.intern(new HostNames(names));
    }

    public static HostNames numberHosts(List<Host> hosts) {
        return numberNames(hosts.stream().map(Host::name).toList());
    }

    /** Returns whether {@code hosts} is stored as a bitmap. */
    public static boolean isBitmap(Set<String> hosts) {
        return hosts instanceof Subset;
    }

    /** Returns an immutable copy that iterates in the order of the names. A bitmap is not copied. */
    static Set<String> copySet(Set<String> hosts) {
        return isBitmap(hosts) ? hosts : ImmutableSortedSet.copyOf(hosts);
    }

    /** Returns those of {@code hosts} that satisfy {@code predicate}, as a bitmap if they are many and were one. */
    public static Set<String> filterSet(Set<String> hosts, Predicate<String> predicate) {
        return hosts instanceof Subset subset
                ? subset.filterNames(predicate)
                : ImmutableSortedSet.copyOf(hosts.stream().filter(predicate).toList());
    }

    public List<String> getNames() {
        return names;
    }

    /** Returns the index of {@code name}, which must be a host. */
    public int getIndex(String name) {
        return Objects.requireNonNull(indexByName.get(name), name);
    }

    public boolean containsAll(Set<String> hosts) {
        return isOwnBitmap(hosts) || indexByName.keySet().containsAll(hosts);
    }

    /** Returns a new bitmap of those of {@code hosts} that have an index. */
    public BitSet findIndexes(Set<String> hosts) {
        if (isOwnBitmap(hosts)) {
            return (BitSet) ((Subset) hosts).indexes.clone();
        }
        BitSet indexes = new BitSet();
        hosts.stream().filter(indexByName::containsKey).forEach(name -> indexes.set(getIndex(name)));
        return indexes;
    }

    /** Returns a new bitmap of those of {@code hosts} that satisfy {@code predicate}. */
    public BitSet findIndexes(List<Host> hosts, Predicate<Host> predicate) {
        BitSet indexes = new BitSet();
        hosts.stream().filter(predicate).forEach(host -> indexes.set(getIndex(host.name())));
        return indexes;
    }

    /** Returns the immutable set of the hosts with {@code indexes}. */
    public Set<String> createSet(BitSet indexes) {
        return indexes.cardinality() <= MAX_LISTED_COUNT
                ? ImmutableSortedSet.copyOf(
                        indexes.stream().mapToObj(names::get).toList())
                : subsets.intern(new Subset((BitSet) indexes.clone()));
    }

    private boolean isOwnBitmap(Object hosts) {
        return hosts instanceof Subset subset && subset.getNumbering().equals(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this || (other instanceof HostNames numbering && names.equals(numbering.names));
    }

    @Override
    public int hashCode() {
        return names.hashCode();
    }

    private final class Subset extends AbstractSet<String> {
        private final BitSet indexes;
        private final int size;
        private final int hash;

        Subset(BitSet indexes) {
            checkPositionIndex(indexes.length(), names.size(), "The length of a bitmap of hosts");
            this.indexes = indexes;
            size = indexes.cardinality();
            // The contract of Set prescribes the sum. The absent hosts are fewer in most sets.
            int sum = hashSum;
            for (int index = indexes.nextClearBit(0); index < names.size(); index = indexes.nextClearBit(index + 1)) {
                sum -= names.get(index).hashCode();
            }
            hash = sum;
        }

        HostNames getNumbering() {
            return HostNames.this;
        }

        Set<String> filterNames(Predicate<String> predicate) {
            BitSet remaining = new BitSet();
            indexes.stream().filter(index -> predicate.test(names.get(index))).forEach(remaining::set);
            return createSet(remaining);
        }

        @Override
        public boolean contains(@Nullable Object name) {
            Integer index = indexByName.get(name);
            return index != null && indexes.get(index);
        }

        @Override
        public boolean containsAll(Collection<?> other) {
            if (!isOwnBitmap(other)) {
                return super.containsAll(other);
            }
            BitSet missing = (BitSet) ((Subset) other).indexes.clone();
            missing.andNot(indexes);
            return missing.isEmpty();
        }

        @Override
        public Iterator<String> iterator() {
            return indexes.stream().mapToObj(names::get).iterator();
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return super.equals(other);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}
