package io.roundpack.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a {@link Pack}. Its text form is the pack's file name.
 *
 * @param epoch the driver epoch that wrote the pack and pins it
 * @param indexHash the hash of the pack's index, which in turn holds the hash of each blob
 */
public record PackId(long epoch, BlobId indexHash) {
    private static final Pattern NAME = Pattern.compile("([1-9][0-9]{0,17})-([0-9a-f]{64})\\.pack");

    public static PackId parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        checkArgument(matcher.matches(), "Pack name %s does not match %s", name, NAME);
        return new PackId(Long.parseLong(matcher.group(1)), BlobId.parseHex(matcher.group(2)));
    }

    /** Returns whether this pack's epoch has ended without a commit that retains it. */
    public boolean isCollectable(long currentEpoch, Set<PackId> retainedPacks) {
        return epoch < currentEpoch && !retainedPacks.contains(this);
    }

    static boolean isPackName(String name) {
        return NAME.matcher(name).matches();
    }

    @Override
    public String toString() {
        return epoch + "-" + indexHash + ".pack";
    }
}
