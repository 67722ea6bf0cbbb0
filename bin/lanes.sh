# Sourced by bin/test. Runs commands side by side, and prints each one's output in one piece.

lane_names=()
lane_pids=()
lane_logs=$root/target/lanes

# The lanes have some 50 JVMs between them.
has_room_for_lanes() {
  local kib
  kib=$(sed -n 's/^MemAvailable: *\([0-9]*\).*/\1/p' /proc/meminfo 2>/dev/null) || return 1
  (($(nproc) >= 16 && kib >= 40 << 20))
}

# Each lane is a process group, so that an interrupt can reach all of it, and pytest still takes its clusters down.
start_lane() {
  local name=$1
  shift
  mkdir -p "$lane_logs"
  echo "Started the lane '$name'. Its output is in $lane_logs/$name.log."
  set -m
  "$@" >"$lane_logs/$name.log" 2>&1 </dev/null &
  set +m
  lane_names+=("$name")
  lane_pids+=($!)
  trap 'kill -INT -- "${lane_pids[@]/#/-}" 2>/dev/null || true; wait; exit 130' INT TERM
}

finish_lanes() {
  local i failed=()
  for i in "${!lane_pids[@]}"; do
    wait "${lane_pids[i]}" || failed+=("${lane_names[i]}")
    cat "$lane_logs/${lane_names[i]}.log"
  done
  if ((${#failed[@]} > 0)); then
    echo "FAILED after $SECONDS s: ${failed[*]}" >&2
    return 1
  fi
  echo "All ${#lane_pids[@]} lanes passed in $SECONDS s."
}
