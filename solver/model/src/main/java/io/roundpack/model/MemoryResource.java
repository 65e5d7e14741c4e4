package io.roundpack.model;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.model.schema.ResourceKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * The resource that a live migration copies.
 *
 * @param dimension that which the search weighs: of a time series, the sample with the greatest total
 * @param dimensions those of the workload
 * @param gibibytesPerUnit empty unless the resource has a unit of size
 */
public record MemoryResource(
        int dimension, Resource resource, Optional<BigDecimal> gibibytesPerUnit, List<Resource> dimensions) {
    /** Matches normalized names. */
    private static final Pattern NAME = Pattern.compile("(max|v)?(mem|memory|ram)(size)?\\(?([kmgt]i?b)?\\)?");

    /**
     * Returns a resource that is declared as memory, or has no declared kind and a name such as mem or ram. Of several, the first with such
     * a name is preferred, because another one, such as hugepages, is only a part of the memory.
     */
    public static Optional<MemoryResource> findResource(Workload workload) {
        List<Resource> resources = workload.getResources();
        int kilobyte =
                requireNonNullElse(workload.getSource().options().reading().kilobyte(), 1024);
        return ResourceSamples.groupDimensions(resources).stream()
                .filter(samples -> isMemory(
                        workload, resources.get(samples.firstDimension()).name()))
                .map(samples -> samples.findBusiestDimension(List.of(workload)))
                .sorted(Comparator.comparing(
                        dimension -> !isMemoryName(resources.get(dimension).name())))
                .map(dimension -> new MemoryResource(
                        dimension,
                        resources.get(dimension),
                        Optional.ofNullable(
                                        Unit.findUnit(resources.get(dimension).unit()))
                                .filter(unit -> unit.kind() == Unit.Kind.SIZE)
                                .flatMap(unit -> unit.computeFactorTo(requireNonNull(Unit.findUnit("GiB")), kilobyte)),
                        resources))
                .findFirst();
    }

    /** Throws a {@link BadInputException} that names {@code option} unless {@code workload} has memory with a unit of size. */
    public static void requireUnit(Workload workload, String option) {
        if (findResource(workload).flatMap(MemoryResource::gibibytesPerUnit).isEmpty()) {
            throw new BadInputException(option + " requires a resource named memory, mem or ram that has a unit,"
                    + " as in --host memory=512GiB --unit memory=MiB.");
        }
    }

    /** Returns the function for the MiB that a VM's move copies, rounded up, if memory has a unit of size. */
    public static Optional<ToIntFunction<Vm>> findSizeFunction(Workload workload) {
        return findResource(workload).flatMap(memory -> memory.gibibytesPerUnit.map(memory::createSizeFunction));
    }

    private ToIntFunction<Vm> createSizeFunction(BigDecimal gibibytes) {
        ResourceSamples samples = getSamples();
        BigDecimal mebibytesPerUnit = gibibytes.multiply(BigDecimal.valueOf(1024));
        BigDecimal maxSize = BigDecimal.valueOf(MoveDurations.MAX_MEBIBYTES);
        return vm -> samples.computePeak(vm, dimensions)
                .multiply(mebibytesPerUnit)
                .min(maxSize)
                .setScale(0, RoundingMode.CEILING)
                .intValueExact();
    }

    private ResourceSamples getSamples() {
        return ResourceSamples.groupDimensions(dimensions).stream()
                .filter(group -> dimension < group.endDimension())
                .findFirst()
                .orElseThrow();
    }

    private static boolean isMemory(Workload workload, String name) {
        return workload.getSource()
                .options()
                .reading()
                .schema()
                .findResourceKind(name)
                .map(kind -> kind == ResourceKind.MEMORY)
                .orElseGet(() -> isMemoryName(name));
    }

    private static boolean isMemoryName(String name) {
        return NAME.matcher(Names.normalizeName(name)).matches();
    }

    /** Returns the sum over the rows of migrations.csv, in the resource's unit. */
    public BigDecimal sumMovedQuantity(Plan plan) {
        return sumQuantity(plan.listMovingVms());
    }

    /** Of a time series, it sums the peaks. */
    public BigDecimal sumQuantity(List<Vm> vms) {
        ResourceSamples samples = getSamples();
        return Resource.normalizeQuantity(
                resource.isSample()
                        ? vms.stream()
                                .map(vm -> samples.computePeak(vm, dimensions))
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                        : resource.toQuantity(Workload.sumDemands(vms, dimension)));
    }

    /** Formats a quantity in the resource's unit for a reader: in GiB if that unit converts. */
    public String formatQuantity(BigDecimal quantity) {
        return gibibytesPerUnit
                .map(factor -> Resource.formatNumber(quantity.multiply(factor).setScale(1, RoundingMode.UP)) + " GiB")
                .orElseGet(() -> resource.formatQuantity(Resource.roundTotal(quantity)));
    }
}
