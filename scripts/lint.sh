#!/bin/bash
# Usage: lint.sh JOB_COUNT   Runs every linter, and fails if any of them does.
#        lint.sh --format    Reformats the sources.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

# Usage: run_on_sources EXTENSION_PATTERN COMMAND...
run_on_sources() {
  find . -regextype posix-extended -regex '\./(build|node_modules|\.[^/]+)' -prune -o \
    -type f -regex ".*\.($1)" -print0 | xargs --null --no-run-if-empty "${@:2}"
}

if [[ $1 == --format ]]; then
  run_on_sources 'c|cc|cs|h' clang-format -i && run_on_sources py node scripts/ruff.mjs --format
  exit
fi

# The linker silently merges the inline members of two types with one name.
check_unique_type_names() {
  ! run_on_sources h grep -hoP '^(class|struct|enum class) \K\w+(?=( final)? [:{])' |
    sort | uniq -d | sed 's/$/ is defined in two headers/' | grep .
}

failed_linters=()
# Usage: run_linter NAME COMMAND...
run_linter() {
  echo "Running $1"
  "${@:2}" || failed_linters+=("$1")
}

run_linter clang-format run_on_sources 'c|cc|cs|h' clang-format --dry-run --Werror
run_linter type-names check_unique_type_names
run_linter shellcheck run_on_sources sh shellcheck --severity=warning .ci/run
run_linter ruff run_on_sources py node scripts/ruff.mjs
run_linter mypy run_on_sources py /usr/bin/python3 -m mypy
run_linter eslint node_modules/.bin/eslint
run_linter tsc node_modules/.bin/tsc
run_linter clang-tidy /usr/bin/python3 scripts/run_clang_tidy.py build/release --jobs "$1"

if ((${#failed_linters[@]} > 0)); then
  echo "Failed: ${failed_linters[*]}" >&2
  exit 1
fi
