# Sourced by bin/test. Runs commands side by side, and prints each one's output in one piece.

group_names=()
group_pids=()
group_logs=$root/target/tests

# The groups have some 70 JVMs between them.
has_room_for_groups() {
  local kib
  kib=$(sed -n 's/^MemAvailable: *\([0-9]*\).*/\1/p' /proc/meminfo 2>/dev/null) || return 1
  (($(nproc) >= 16 && kib >= 40 << 20))
}

# Each is a process group, so that an interrupt can reach all of it, and pytest still takes its clusters down.
start_group() {
  local name=$1
  shift
  mkdir -p "$group_logs"
  echo "Started $name. Its output is in $group_logs/$name.log."
  set -m
  "$@" >"$group_logs/$name.log" 2>&1 </dev/null &
  set +m
  group_names+=("$name")
  group_pids+=($!)
  trap 'kill -INT -- "${group_pids[@]/#/-}" 2>/dev/null || true; wait; exit 130' INT TERM
}

finish_groups() {
  local i failed=()
  for i in "${!group_pids[@]}"; do
    wait "${group_pids[i]}" || failed+=("${group_names[i]}")
    echo "== ${group_names[i]}"
    cat "$group_logs/${group_names[i]}.log"
  done
  if ((${#failed[@]} > 0)); then
    echo "FAILED after $SECONDS s: ${failed[*]}" >&2
    return 1
  fi
  echo "All ${#group_pids[@]} groups passed in $SECONDS s."
}
