# Sourced by bin/larkspur in a checkout. Each state of the sources is built once, into a folder of its own that
# never changes afterwards, so that a rebuild cannot pull the jars from under a running node.

# By content rather than by time, which a checkout or a copy does not preserve.
source_fingerprint() (
  cd "$root"
  {
    find pom.xml ./*/pom.xml ./*/src/main -type f | LC_ALL=C sort
    find pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z | xargs -0 cat
  } | cksum | tr ' ' -
)

# The lock is a link to its holder's process id: atomic everywhere, and it shows when the holder has died.
take_build_lock() {
  local holder
  until ln -sn $$ "$builds/lock" 2>/dev/null; do
    if [[ ! -w $builds ]]; then
      echo "larkspur: the sources need a build, but $builds is not writable." >&2
      exit 1
    fi
    holder=$(readlink "$builds/lock") || continue
    if kill -0 "$holder" 2>/dev/null; then sleep 0.5; else rm -f "$builds/lock"; fi
  done
  trap 'rm -f "$builds/lock"' EXIT
}

remove_unused_builds() {
  local running old
  running=$(ps -A -ww -o args= 2>/dev/null) || return 0
  # Only builds, which are named by their fingerprint: the fuzzers keep their findings beside them.
  for old in "$builds"/[0-9]*-[0-9]*/; do
    [[ $running == *"$old"* ]] || rm -rf "$old"
  done
}

# Builds the modules that the options name, and leaves what each needs at run time in its target/lib.
run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "larkspur: the sources need a build, but Maven (mvn) is not on the PATH." >&2
    exit 1
  fi
  echo "larkspur: building (the first time takes a few minutes) ..." >&2
  if ! (cd "$root" && mvn -B -q -T 1C -Dmaven.jar.forceCreation package dependency:copy-dependencies \
    "$@" -DincludeScope=runtime '-DoutputDirectory=${project.build.directory}/lib' \
    ) >"$builds/maven.log" 2>&1 </dev/null; then
    tail -n 40 "$builds/maven.log" >&2
    echo "larkspur: the build failed. Maven's whole output is in $builds/maven.log." >&2
    exit 1
  fi
}

# Maven leaves the jar of an earlier release beside the one that it has just built.
newest_jar() {
  ls -t "$root/$1/target/larkspur-$1"-*.jar | sed -n 1p
}

collect_commands() {
  local staging=$builds/staging
  remove_unused_builds
  rm -rf "$staging"
  # One folder serves every role: each jar's manifest names the jars that it may see.
  mkdir "$staging"
  for jars in "$root"/{site,coordinator,cli}/target/lib; do
    mv -f "$jars"/*.jar "$staging"
  done
  cp "$(newest_jar cli)" "$staging"
  mv "$staging" "$1"
}

build_commands() {
  run_maven -Dmaven.test.skip -pl cli -am
  collect_commands "$1"
}

# Sets lib to the folder of jars that matches the sources.
locate_build() {
  builds=$root/.build
  lib=$builds/$(source_fingerprint)
}

build_if_stale() {
  locate_build
  [[ -d $lib ]] || (
    mkdir -p "$builds"
    take_build_lock
    [[ -d $lib ]] || build_commands "$lib"
  )
}

# Spark has libraries of its own, and finds them in a folder named jars.
collect_spark() {
  local staging=$builds/staging
  rm -rf "$staging"
  mkdir -p "$staging/jars"
  mv -f "$root"/site-spark/target/lib/*.jar "$staging/jars"
  cp "$(newest_jar site-spark)" "$staging/jars"
  touch "$staging/RELEASE"
  mv "$staging" "$1"
}

build_spark() {
  rm -rf "$root/site-spark/target/lib"
  run_maven -Dmaven.test.skip -pl site-spark -am
  collect_spark "$1"
}

# Adds Spark to lib. Only a site with workers waits for that.
build_spark_if_missing() {
  [[ -d $lib/spark ]] || (
    take_build_lock
    [[ -d $lib/spark ]] || build_spark "$lib/spark"
  )
}

# One run of Maven gives the command, Spark, and each module's compiled tests with their class path.
build_with_tests() (
  locate_build
  mkdir -p "$builds"
  take_build_lock
  rm -rf "$root"/*/target/lib
  run_maven -Ptest-classpath -DskipTests
  [[ -d $lib ]] || collect_commands "$lib"
  [[ -d $lib/spark ]] || collect_spark "$lib/spark"
  # What was not collected takes much room, and would go stale.
  rm -rf "$root"/*/target/lib
)
