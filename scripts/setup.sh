# shellcheck shell=bash
# The set-up step that ./roundpack, ./run-tests and .ci/run share.

# Usage: require_command COMMAND PACKAGE
# Installs PACKAGE with the system package manager if COMMAND is missing. Exits with instructions if that is not possible
# without a password.
require_command() {
    local command=$1 package=$2 install
    if command -v "$command" >/dev/null; then
        return
    elif command -v apt-get >/dev/null; then
        install="apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq $package"
    elif command -v dnf >/dev/null; then
        install="dnf install -y $package"
    elif command -v zypper >/dev/null; then
        install="zypper install -y $package"
    else
        echo "The command $command is missing. Install the package $package and try again." >&2
        exit 1
    fi
    local as_root=(env "PATH=$PATH:/usr/sbin:/sbin")
    ((EUID == 0)) || as_root=(sudo --non-interactive)
    echo "Installing the package $package." >&2
    if ! "${as_root[@]}" sh -c "$install" >/dev/null; then
        echo "The command $command is missing. Install it with: sudo sh -c '$install'" >&2
        exit 1
    fi
}

require_build_tools() {
    if ! command -v "${JAVA_HOME:+$JAVA_HOME/bin/}javac" >/dev/null; then
        echo "Building Roundpack requires JDK 17 or later. Add it to PATH or set JAVA_HOME." >&2
        exit 1
    fi
    require_command mvn maven
}

# Usage, in the repository root: remove_stale_generated_sources
# The protobuf plugin keeps the classes of deleted messages, which then fail to compile. The checksum covers modification
# times, not contents, because a direct Maven build may have compiled a schema that was restored afterwards.
remove_stale_generated_sources() {
    local checksum stamp=target/proto-checksum
    checksum=$(find ./*/*/src/main/proto -type f -printf '%p %T@\n' | LC_ALL=C sort | cksum)
    if [[ ! -f $stamp || $(<"$stamp") != "$checksum" ]]; then
        rm -rf ./*/*/target/{generated-sources,protobuf-maven-plugin}
        mkdir -p target
        echo "$checksum" >"$stamp"
    fi
}
