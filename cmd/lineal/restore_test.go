package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestURLIsNotTakenForADirectory(t *testing.T) {
	f := startClientFixture(t, nil)
	for _, arguments := range [][]string{
		{"backup", "s3://bucket/x"}, {"backup", "s3:/bucket/x"}, {"backup", " s3://bucket/x"},
		{"serve", "--data-dir=gs://bucket"}, {"export", "crew", "-o", "s3://bucket/x"},
	} {
		f.requireFailure("is a URL, expected a local path", "", arguments...)
	}
	entries, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	for _, entry := range entries {
		assert.NotContains(t, entry.Name(), ":")
	}
}

func TestRestoreCountsOnlyTheStoresThatItChanges(t *testing.T) {
	source := startClientFixture(t, nil)
	source.mustRun(formatLines(1, 5), "import", "crew")
	source.mustRun("", "backup", "early")
	// This store needs several requests.
	var photos strings.Builder
	for number := range 12 {
		fmt.Fprintf(&photos, `{"id":"p.%d","type":"photo","data":"%s"}`+"\n", number, strings.Repeat("x", 900_000))
	}
	source.mustRun(photos.String(), "push", "photos")
	source.mustRun("", "backup", "late")
	output := source.mustRun("", "restore", "late")
	assert.Contains(t, output, "Restored 0 of 2 stores")
	assert.Contains(t, output, "already had 2 of them")

	f := newClusterFixture(t, source.directory, testcluster.Options{NodeCount: 1})
	output = f.mustRun("", "restore", "early")
	assert.Contains(t, output, "Restored 1 of 1 stores")
	assert.NotContains(t, output, "already had")
	output = f.mustRun("", "restore", "late")
	assert.Contains(t, output, "Restored 1 of 2 stores")
	assert.Contains(t, output, "already had 1 of them")
}

func TestRestoreLeavesOutLaterDeletions(t *testing.T) {
	source := startClientFixture(t, nil)
	for _, storeID := range []string{"kept", "former crew"} {
		source.mustRun(formatLines(1, 5), "import", storeID)
	}
	source.mustRun("", "backup", "nightly")
	f := newClusterFixture(t, source.directory, testcluster.Options{NodeCount: 1})
	for _, line := range []string{"former crew ", `"former crew"`, "a\tb", "kept\uFEFFformer crew"} {
		f.writeFile("deleted.txt", "\n"+line)
		f.requireFailure("line 2", "", "restore", "nightly", "--deleted-stores=deleted.txt")
	}
	f.requireFailure("missing.txt", "", "restore", "nightly", "--deleted-stores=missing.txt")

	f.writeFile("deleted.txt", "\uFEFFformer crew\r\n\r\n\uFEFFcreated later\r\nformer crew")
	const unmatchedText = `The backup lacks 1 of the 2 stores in --deleted-stores, such as ["created later"]`
	assert.Contains(t, f.mustRun("", "restore", "nightly", "--deleted-stores=deleted.txt", "--dry-run"), unmatchedText)
	assert.Contains(t, f.mustRun("", "restore", "nightly", "--deleted-stores=deleted.txt", "--dry-run", "--json"), `"unmatched_store_ids":["created later"]`)
	output := f.mustRun("", "restore", "nightly", "--deleted-stores=deleted.txt")
	assert.Contains(t, output, "Restored 1 of 2 stores")
	assert.Contains(t, output, unmatchedText)
	for _, storeID := range []string{"former crew", "created later"} {
		f.requireFailure("store_deleted", "", "export", storeID)
	}
	f.writeFile("deleted.txt", "kept")
	f.requireFailure("has events in the cluster", "", "restore", "nightly", "--deleted-stores=deleted.txt")
	f.requireStored("kept", formatLines(1, 5))
}
