package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestQuotasRefuseEveryWayToWriteUntilTheyAreRaised(t *testing.T) {
	t.Parallel()
	const partitionCount = 8
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{PartitionCount: partitionCount})
	payload := fmt.Sprintf("%q", strings.Repeat("x", 1000))
	push := func(storeID string) []string {
		return []string{"push", storeID, "--type=noted", "--data", payload, "--retry-timeout=200ms"}
	}
	waitForOutput := func(pattern string, arguments ...string) {
		waitUntil(t, func(t *assert.CollectT) {
			output, err := f.run("", arguments...)
			assert.Regexp(t, pattern, fmt.Sprint(output, err))
		})
	}
	for _, storeID := range []string{"acme/a", "acme/b", "acme/c", "other"} {
		f.mustRun("", "push", storeID, "--type=noted", "--data", payload)
	}
	export := f.mustRun("", "export", "other")
	f.requireFailure("exactly one of", "", "admin", "set-quota", "1KiB")
	f.requireFailure("max_bytes of store \"other\" is 0", "", "admin", "set-quota", "0", "--store=other")

	f.mustRun("", "admin", "set-quota", "3KB", "--store-prefix=acme/")
	waitForOutput(`"acme/" together +2.9 KiB +3.\d KiB`, "admin", "list-quotas")
	waitForOutput(`quota_exceeded.*prefix "acme/" have reached the quota of 3000 bytes`, push("acme/a")...)
	waitForOutput(`Pushes are refused, because the stores with the prefix "acme/"`, "status")
	f.mustRun("", "push", "other", "--type=noted", "--data=1")
	f.Stop(0)
	f.Restart(0)
	waitForOutput("quota_exceeded", push("acme/a")...)
	// Each node learns of a full prefix by itself, so another partition's leader may know it later.
	storeID, suffix := "acme/imported", 0
	partition := placement.FindPartition(storeID, partitionCount)
	waitUntil(t, func(t *assert.CollectT) {
		if _, err := f.run(export, "import", storeID, "--retry-timeout=1s"); !assert.ErrorContains(t, err, "quota_exceeded") {
			_, _ = f.run("", "admin", "delete-store", storeID, "--yes") // It would keep the prefix full below.
			for isFound := false; !isFound; suffix++ {
				storeID = fmt.Sprint("acme/imported-", suffix)
				isFound = placement.FindPartition(storeID, partitionCount) == partition
			}
		}
	})
	f.mustRun("", "admin", "delete-store", "acme/a", "--yes")
	f.mustRun("", "push", "acme/b", "--type=noted", "--data=1")

	f.mustRun("", "admin", "set-quota", "500", "--store-prefix=", "--per-store")
	waitForOutput(`store "other" has reached the quota of 500 bytes`, push("other")...)
	waitForOutput(`Quota: \S+ KiB of 500 B used`, "status", "other")
	f.mustRun("", "admin", "set-quota", "1MiB", "--store=other")
	f.mustRun("", "push", "other", "--type=noted", "--data=1")
	require.Contains(t, f.mustRun("", "admin", "remove-quota", "--store=other"), "is removed")
	require.Contains(t, f.mustRun("", "admin", "remove-quota", "--store=other"), "There is no quota")
	waitForOutput("quota of 500 bytes", push("other")...)
}
