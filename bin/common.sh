# Shared by the commands in this folder: finds a JDK 25, builds what is stale, starts Java.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

fail() { echo "troupe: $*" >&2; exit 2; }

find_jdk() {
  local home on_path=""
  if command -v javac >/dev/null; then on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")"); fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [ -x "$home/bin/javac" ] && grep -qs '^JAVA_VERSION="25' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "no JDK 25 found. Install one (https://adoptium.net, or 'sdk install java 25-tem') and set JAVA_HOME to it."
}

# Uses the machine's Maven if there is one. Otherwise the wrapper fetches it, once.
maven() {
  (cd "$root" && "$(command -v mvn || echo ./mvnw)" --batch-mode --no-transfer-progress "$@")
}

project_version() { sed -n '/<version>/{s|.*<version>\(.*\)</version>.*|\1|p;q;}' "$root/pom.xml"; }

# The jars from a build of another version would lie on the class path beside the new ones.
drop_other_versions() {
  local jar version
  version=$(project_version)
  for jar in "$root"/*/target/*.jar; do
    case $jar in
      *-"$version".jar | *-"$version"-tests.jar | *'/*.jar') ;;
      *) rm -rf "$jar" "${jar%/*}"/{lib,built} ;;
    esac
  done
}

# is_built MODULE SOURCES: whether nothing in any module's src/SOURCES has changed since its last build.
is_built() {
  local stamp=$root/$1/target/built
  # TROUPE_PREBUILT trusts an earlier build, and so spares the search for changed sources and a rebuild; that gain was
  # not measured. It is off because it would run stale code after an edit. Set it where a built tree was copied, so that
  # its files' times mean nothing. No journal entry is about it.
  [ -f "$stamp" ] && { [ -n "${TROUPE_PREBUILT:-}" ] || [ -z "$(find "$root"/pom.xml "$root"/*/pom.xml \
    "$root"/*/src/$2 "$root"/clients/*/src -newer "$stamp" -print -quit)" ]; }
}

# build MODULE[,MODULE...]: builds them and what they use, unless they are built.
build() (
  local module stale= skip=-Dmaven.test.skip sources=main
  # A test sets this: the suite has built what it uses, and a build would take the jars from under the other tests.
  [ -z "${TROUPE_NEVER_BUILD:-}" ] || return 0
  # The simulator and its scenarios lie among the tests of the modules that they check.
  if [ "$1" = verify ]; then skip=-DskipTests sources=; fi
  # Nodes are often started in several terminals at once, and only one may build.
  if command -v flock >/dev/null; then exec 9<"$root/pom.xml" && flock 9; fi
  for module in ${1//,/ }; do is_built "$module" "$sources" || stale=true; done
  [ -n "$stale" ] || return 0
  echo "Building ${1//,/, } ..." >&2
  drop_other_versions
  for module in ${1//,/ }; do rm -rf "$root/$module/target/lib"; done
  maven --quiet --projects "$1" --also-make "$skip" package >&2
  for module in ${1//,/ }; do touch "$root/$module/target/built"; done
)

class_path() { echo "$root/$1/target/classes:$root/$1/target/lib/*"; }

# run_java CLASS_PATH MAIN_CLASS [ARGUMENT...]
run_java() {
  # shellcheck disable=SC2086  # JAVA_OPTS holds several options
  exec "$JAVA_HOME/bin/java" -XX:+UseCompactObjectHeaders --enable-native-access=ALL-UNNAMED ${JAVA_OPTS:-} -cp "$@"
}

# launch MODULE MAIN_CLASS [ARGUMENT...]
launch() {
  build "$1"
  run_java "$(class_path "$1")" "${@:2}"
}

find_jdk
