package io.roundpack.rpc;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Sets;
import io.grpc.MethodDescriptor;
import java.util.Set;

/**
 * The roles that may call each method of a server. A method without a rule is open only to {@link Role#AUTHORITY}.
 *
 * @param rolesByName the keys are the full names of services and of single methods
 */
public record AccessRules(ImmutableSetMultimap<String, Role> rolesByName) {
    public static final AccessRules AUTHORITY_ONLY = new AccessRules(ImmutableSetMultimap.of());

    /** Returns these rules, with the service or method {@code fullName} also open to {@code roles}. */
    public AccessRules allowCalls(String fullName, Role... roles) {
        return new AccessRules(ImmutableSetMultimap.<String, Role>builder()
                .putAll(rolesByName)
                .putAll(fullName, roles)
                .build());
    }

    boolean isAllowed(Role role, MethodDescriptor<?, ?> method) {
        Set<Role> roles = Sets.union(
                rolesByName.get(method.getFullMethodName()), rolesByName.get(String.valueOf(method.getServiceName())));
        return role == Role.AUTHORITY || roles.stream().anyMatch(role::includes);
    }
}
