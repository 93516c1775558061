#!/usr/bin/env bash
# Runs the tests of the open bugs and prints their results, which never change the exit status.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1
export LINEAL_KNOWN_BUGS=1 NO_COLOR=1

print_results() { grep -oE 'known bug K[0-9]+: .*(failed as expected|PASSED.*)|^panic: .*|.*build failed.*' | sort -uV; }

run_marked_tests() {
	mapfile -t packages < <(git grep -l 'knownbug.ExpectFailure(' -- '*_test.go' | xargs -r dirname | sort -u | sed 's|^|./|')
	((${#packages[@]} == 0)) || go test -v -count 1 -timeout 10m -run '^TestKnownBug' "${packages[@]}" 2>&1 | print_results

	for directory in sdk/client sdk/livestore; do
		mapfile -t files < <(git -C "$directory" grep -l 'expectFailure(' -- '*.test.ts')
		((${#files[@]} == 0)) || (cd "$directory" && npm test -- "${files[@]}" -t 'known bug' 2>&1 | print_results)
	done
}

# Both kinds mostly wait, so they run concurrently.
run_marked_tests &
echo 'Scripts of open bugs. BROKEN is expected; if one has held, its bug may be fixed.'
repro/run-all . --known-bugs --jobs "$((($(nproc) + 3) / 4))"
wait
exit 0
