// Package knownbug marks the tests of open bugs. Only `make test-known-bugs` runs them.
package knownbug

import (
	"os"
	"strings"
	"testing"
)

// testNamePrefix is how scripts/test-known-bugs.sh selects the tests.
const testNamePrefix = "TestKnownBug"

// ExpectFailure marks t, which asserts the correct behavior, as a test of the open bug bugID, such as "K12".
func ExpectFailure(t *testing.T, bugID string) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), testNamePrefix) {
		t.Fatalf("the name of a test that is expected to fail must start with %s", testNamePrefix)
	}
	if os.Getenv("LINEAL_KNOWN_BUGS") == "" {
		t.Skipf("%s is open; make test-known-bugs runs this test", bugID)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("known bug %s: %s failed as expected", bugID, t.Name())
		} else if !t.Skipped() {
			t.Logf("known bug %s: %s PASSED; if the bug is fixed, remove the mark", bugID, t.Name())
		}
	})
}
