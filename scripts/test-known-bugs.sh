#!/usr/bin/env bash
# Runs the tests of the open bugs and prints their results.
# It fails only if a marked test fails without its symptom. One that passes may depend on timing.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1
export LINEAL_KNOWN_BUGS=1 NO_COLOR=1

# Runs a test command, and prints its whole output only if it fails.
print_results() {
	local output status=0
	output=$("$@" 2>&1) || status=1
	((status == 0)) || printf '%s\nUnexpected failure of: %s\n' "$output" "$*"
	grep -oE 'known bug K[0-9]+: .*(failed as expected|PASSED.*|FAILED FOR ANOTHER REASON.*)' <<<"$output" | sort -uV
	return "$status"
}

run_marked_tests() {
	local status=0
	mapfile -t packages < <(git grep -l 'knownbug.ExpectFailure(' -- '*_test.go' | xargs -r dirname | sort -u | sed 's|^|./|')
	((${#packages[@]} == 0)) || print_results go test -v -count 1 -timeout 10m -run '^TestKnownBug' "${packages[@]}" || status=1

	for directory in sdk/client sdk/livestore; do
		mapfile -t files < <(git -C "$directory" grep -l 'expectFailure(' -- '*.test.ts')
		((${#files[@]} == 0)) || (cd "$directory" && print_results npm test -- "${files[@]}" -t 'known bug') || status=1
	done
	return "$status"
}

# Both kinds mostly wait, so they run concurrently.
run_marked_tests &
echo 'Scripts of open bugs. BROKEN is expected; if one has held, its bug may be fixed.'
repro/run-all . --known-bugs --jobs "$((($(nproc) + 3) / 4))"
wait $!
