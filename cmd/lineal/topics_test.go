package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestTopicsThroughEveryCommand(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	admin := "--token=" + f.mintToken("--right=admin")
	f.mustRun(`{"type":"t","data":1,"conflict_keys":[],"topics":["job/1","crew/7"]}`+"\n"+`{"type":"t","data":2,"conflict_keys":["job/2"]}`, "push", "crew", "--run-id=a", admin)
	f.mustRun("", "push", "crew", "--type=t", "--data=3", "--no-conflicts", "--topic=job/3", admin)
	f.requireFailure("topics requires conflict_keys", "", "push", "crew", "--type=t", "--data=4", "--topic=job/3", admin)
	exported := f.mustRun("", "export", "crew", admin)
	require.Contains(t, exported, `"data":1,"conflict_keys":[],"topics":["job/1","crew/7"]`)
	require.Contains(t, exported, `"data":3,"conflict_keys":[],"topics":["job/3"]`)

	mintArguments := []string{"token", "--jwt-secret", rightsSecret, "--store=crew", "--topic=job/2", "--topic-prefix=crew/"}
	limited := "--token=" + strings.TrimSpace(f.mustRun("", mintArguments...))
	f.requireFailure("exclude --all-clients", "", append(mintArguments, "--all-clients")...)
	lines := f.mustRun("", "tail", "crew", "--no-follow", "--topic=job/2", "--topic-prefix=crew/", limited)
	require.Equal(t, 2, strings.Count(lines, "\n"), lines)
	require.NotContains(t, lines, `"data":3`)
	require.Empty(t, f.mustRun("", "tail", "crew", "--no-follow", "-n0", "--topic=job/2", limited))
	f.requireFailure(wire.CodeTopicForbidden, "", "tail", "crew", "--no-follow", "--topic=job/3", limited)
	f.requireFailure(wire.CodeTopicForbidden, "", "export", "crew", limited)

	f.writeFile("crew.jsonl", exported)
	f.mustRun("", "import", "copy", "crew.jsonl", admin)
	f.mustRun("", "backup", "nightly", admin)
	f = startRightsFixture(t, f.directory)
	f.mustRun("", "restore", "nightly", admin)
	for _, storeID := range []string{"crew", "copy"} {
		require.Equal(t, exported, f.mustRun("", "export", storeID, admin))
	}
}
