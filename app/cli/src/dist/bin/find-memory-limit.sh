# shellcheck shell=bash

# Usage: find_memory_limit CGROUP_FILE CGROUP_ROOT
# Sets memory_limit to the lowest limit in bytes of a cgroup v2 and its ancestors, or to an empty string.
# Older JDK updates miss the limit of an ancestor (JDK-8322420), and every limit on Linux 6.12 or later (JDK-8349988).
find_memory_limit() {
    local line path limit
    memory_limit=
    [[ -r $1 ]] || return 0
    while read -r line; do
        [[ $line == 0::/* ]] || continue
        path=${line#0::}/
        while [[ $path == */* ]]; do
            path=${path%/*}
            if [[ -r $2$path/memory.max ]] && read -r limit <"$2$path/memory.max" && [[ $limit != max ]] &&
                ((limit < ${memory_limit:-limit + 1})); then
                memory_limit=$limit
            fi
        done
    done <"$1"
}
