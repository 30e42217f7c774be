#!/bin/bash
# Usage: check_model.sh MODEL REMOVED_RULE [SPIN_OPTION...]
# With REMOVED_RULE 0, succeeds if an exhaustive search finds no error. Otherwise, succeeds if the
# model violates an assertion without that rule.
set -euo pipefail

model=$(realpath "$1")
removed_rule=$2
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"

spin -DREMOVED_RULE="$removed_rule" "${@:3}" -a "$model"
cc -O1 -w -DSAFETY -DMEMLIM=16000 -o pan pan.c
./pan -m1000000 -n | tee report.txt

if [ "$removed_rule" = 0 ]; then
  grep -q 'errors: 0$' report.txt && ! grep -qE 'not completed|depth too small' report.txt
else
  grep -q 'assertion violated' report.txt && ! grep -q 'invalid array index' report.txt
fi
