#!/bin/bash
# Usage: scripts/fuzz.sh [SECONDS [FUZZER...]]
# Builds the libFuzzer targets, and runs each for SECONDS (60), one per core. Corpora, logs and
# failing inputs stay in build/fuzz/runs/FUZZER/. Repeat a failure with build/fuzz/bin/FUZZER FILE.
set -euo pipefail
cd "$(dirname "$0")/.."

run_fuzzer() {
  local seconds=$1 name=$2 directory=build/fuzz/runs/$2
  mkdir -p "$directory/corpus"
  if "build/fuzz/bin/$name" -max_total_time="$seconds" -timeout=60 \
    -artifact_prefix="$directory/" "$directory/corpus" >"$directory/log" 2>&1; then
    echo "$name: no finding: $(grep -a DONE "$directory/log")"
  else
    echo "$name: FAILED: see $directory/log"
    return 1
  fi
}
export -f run_fuzzer

fuzzers=("${@:2}")
[[ ${#fuzzers[@]} -gt 0 ]] || mapfile -t fuzzers < <(basename -s .cc tests/fuzz/*_fuzzer.cc)
cmake --preset fuzz >/dev/null
cmake --build build/fuzz --target "${fuzzers[@]}"
printf '%s\n' "${fuzzers[@]}" | xargs -n 1 -P "$(nproc)" bash -c 'run_fuzzer "$@"' _ "${1:-60}"
