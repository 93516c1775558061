// Package knownbug marks the tests of open bugs. Only `make test-known-bugs` runs them.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	// testNamePrefix is how scripts/test-known-bugs.sh selects the tests.
	testNamePrefix = "TestKnownBug"
	modeVariable   = "LINEAL_KNOWN_BUGS"
	childMode      = "child"
)

// failureStart matches the first line of a failed assertion of testify, of a panic and of a data race.
var failureStart = regexp.MustCompile(`(?m)^\s+Error Trace:|^panic: |^fatal error: |^WARNING: DATA RACE`)

// ExpectFailure marks t, which asserts the correct behavior and has no subtests, as a test of the open bug bugID, such as "K12".
// A test cannot read its own failures, so it runs in a child process, and only there does ExpectFailure return.
// t fails if the child has a failure whose message does not match the regular expression symptomPattern.
func ExpectFailure(t *testing.T, bugID, symptomPattern string) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), testNamePrefix) {
		t.Fatalf("the name of a test that is expected to fail must start with %s", testNamePrefix)
	}
	symptom := regexp.MustCompile(symptomPattern)
	switch os.Getenv(modeVariable) {
	case "":
		t.Skipf("%s is open; make test-known-bugs runs this test", bugID)
	case childMode:
		return
	}
	selection := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+selection, "-test.timeout=5m")
	child.Env = append(os.Environ(), modeVariable+"="+childMode)
	output, err := child.CombinedOutput()
	switch {
	case err == nil:
		t.Skipf("known bug %s: %s PASSED; if the bug is fixed, remove the mark", bugID, t.Name())
	case hasOnlySymptom(string(output), symptom):
		t.Skipf("known bug %s: %s failed as expected\n%s", bugID, t.Name(), output)
	default:
		t.Fatalf("known bug %s: %s FAILED FOR ANOTHER REASON than %q: %v\n%s", bugID, t.Name(), symptomPattern, err, output)
	}
}

func hasOnlySymptom(output string, symptom *regexp.Regexp) bool {
	failures := failureStart.Split(output, -1)
	// The first part holds only logs, unless the test has ended with t.Fatal.
	if len(failures) > 1 {
		failures = failures[1:]
	}
	return !slices.ContainsFunc(failures, func(failure string) bool { return !symptom.MatchString(failure) })
}
