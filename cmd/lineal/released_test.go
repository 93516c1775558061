package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const firstRelease = "4a471a4"

var releases = []string{firstRelease, "0ceb210", "02d9d12", "2bc2600"}

// extractReleasedData unpacks the files that testdata/README.md describes.
func (f *clientFixture) extractReleasedData(release string) {
	f.extractFixture(release + "/data.tar.gz")
}

func (f *clientFixture) extractFixture(name string) {
	output, err := exec.CommandContext(f.t.Context(), "tar", "-xzf", "testdata/"+name, "-C", f.directory).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// cursorMember matches the position and the optional signature of a line's cursor.
var cursorMember = regexp.MustCompile(`"cursor":"([\w-]{23})([\w-]*)"`)

// removeSignatures keeps the positions of the cursors in lines. A restore signs them anew.
func removeSignatures(lines string) string {
	return cursorMember.ReplaceAllString(lines, `"cursor":"$1"`)
}

func findLastCursor(lines string) string {
	matches := cursorMember.FindAllStringSubmatch(lines, -1)
	return strings.Join(matches[len(matches)-1][1:], "")
}

// checkReleasedData compares the cluster at url with what the release served, and appends testEventLine to each store.
func (f *clientFixture) checkReleasedData(url string) {
	connect := func(arguments ...string) []string { return append(arguments, "--url", url, "--retry-timeout=1m") }
	for storeID, eventCount := range map[string]int{"pushed": 2010, "imported": 1000, "in-wal": 5, "tombstones": 1, "tombstones-in-wal": 1} {
		expected := f.readFile(storeID + ".jsonl")
		results := f.mustRun(expected+testEventLine, connect("push", storeID)...)
		assert.Equal(f.t, eventCount, strings.Count(results[:strings.Index(results, `{"id":"a"`)], `"duplicate":true`), storeID)
		added, hasPrefix := strings.CutPrefix(removeSignatures(f.mustRun("", connect("tail", storeID, "--after-seq=0", "--no-follow")...)), removeSignatures(expected))
		require.True(f.t, hasPrefix, "store %q has other events or cursors", storeID)
		assert.Regexp(f.t, fmt.Sprintf(`^\{"seq":%d,"client_id":"cli","id":"a",.*\n$`, eventCount+1), added, storeID)
		assert.Equal(f.t, added, removeSignatures(f.mustRun("", connect("tail", storeID, "--cursor="+findLastCursor(expected), "--no-follow")...)), storeID)
	}
	f.requireFailure("event_id_conflict", `{"client_id":"c","id":"e.2","type":"t","data":0}`, connect("push", "pushed")...)
	for _, suffix := range []string{"", "-in-wal"} {
		f.requireFailure("event_dropped", "", connect("push", "tombstones"+suffix, "tombstones"+suffix+".dropped")...)
		f.requireFailure("store_deleted", testEventLine, connect("push", "deleted"+suffix)...)
	}
	response, err := http.Get(url + "/v1/stores/pushed/next-block")
	require.NoError(f.t, err)
	defer response.Body.Close()
	assert.Equal(f.t, http.StatusOK, response.StatusCode, "the store has a sealed block")
}

func (f *clientFixture) getJSON(url string, result any) {
	response, err := http.Get(url)
	require.NoError(f.t, err)
	defer response.Body.Close()
	require.Equal(f.t, http.StatusOK, response.StatusCode, url)
	require.NoError(f.t, json.NewDecoder(response.Body).Decode(result))
}

func (f *clientFixture) checkReleasedMarks(url string) {
	var marks struct{ Seqs []int }
	f.getJSON(url+"/v1/stores/pushed/marks", &marks)
	assert.Equal(f.t, []int{7}, marks.Seqs)
}

func (f *clientFixture) checkReleasedListCursor(url string) {
	var page apiwire.StorePage
	require.NoError(f.t, json.Unmarshal([]byte(f.readFile("first-stores.jsonl")), &page))
	var storeIDs []string
	for {
		for _, store := range page.Stores {
			storeIDs = append(storeIDs, store.StoreID)
		}
		if !page.HasMore {
			break
		}
		next := url + "/v1/stores?cursor=" + page.Cursor
		page = apiwire.StorePage{}
		f.getJSON(next, &page)
	}
	assert.Subset(f.t, storeIDs, []string{"pushed", "imported", "tombstones"})
	assert.Len(f.t, slices.Compact(slices.Sorted(slices.Values(storeIDs))), len(storeIDs), "a store is listed twice: %v", storeIDs)
}

func (f *clientFixture) checkReleasedViewSnapshot(url string) {
	api, err := apiclient.New(apiclient.Config{URLs: []string{url}})
	require.NoError(f.t, err)
	latest, err := api.FindSnapshot(f.t.Context(), "pushed", 1)
	require.NoError(f.t, err)
	require.NotNil(f.t, latest.Snapshot)
	assert.EqualValues(f.t, 2000, latest.Snapshot.Cursor.Seq)
	view := map[string]string{}
	for _, info := range latest.Snapshot.Parts {
		require.NoError(f.t, api.ReadSnapshotPart(f.t.Context(), "pushed", info.ID, func(data []byte) error {
			part, err := viewsnapshot.DecompressPart(info.ID, data)
			if err != nil {
				return err
			}
			return part.VisitEntries(func(key, value []byte) { view[string(key)] = string(value) })
		}))
	}
	expected := map[string]string{"0": "opaque-499-id", "1": "opaque-999-id", "2": "opaque-1499-id", "3": "opaque-1999-id", "4": "e.2000"}
	assert.Equal(f.t, expected, view)
}

func TestReleasedNodeDataOpens(t *testing.T) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			f, port := startClientFixture(t, nil), reserveDevPort(t)
			f.extractReleasedData(release)
			// The second start opens what the first one has migrated and written.
			for nodeIndex := range 2 {
				nodes, stop := startDev(f, port)
				url := nodes[nodeIndex].URL
				f.checkReleasedData(url)
				if release != firstRelease {
					f.checkReleasedMarks(url)
					f.checkReleasedListCursor(url)
					f.checkReleasedViewSnapshot(url)
				}
				stop()
				// A repair from the peers would hide data that a node cannot read.
				for _, started := range nodes {
					log := f.readFile(filepath.Join("dev", filepath.Base(started.DataDirectory)+".log"))
					assert.Contains(t, log, "node started")
					assert.NotContains(t, log, "damaged")
				}
			}
		})
	}
}

func TestReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			f := newClusterFixture(t, t.TempDir(), testcluster.Options{})
			f.extractReleasedData(release)
			assert.Contains(t, f.mustRun("", "restore", "backup", "--store=imported"), "Restored 1000 events")
			f.mustRun("", "restore", "backup")
			f.checkReleasedData(f.URL(0))
			if release != firstRelease {
				f.checkReleasedMarks(f.URL(0))
			}
			require.NoError(t, f.Node(0).Maintenance.VerifyReplicas(t.Context()))
		})
	}
}

// Such a database cannot be told from that of another cluster with the same flags.
func TestDatabaseFromBeforeTheUpgradeIsSetAsideAfterIt(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	f.extractReleasedData(firstRelease)
	directory, copyPath := filepath.Join(f.directory, "dev", "node1"), t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(directory)))
	nodes, _ := startDev(f, port)
	for _, asked := range nodes {
		waitUntil(t, func(t *assert.CollectT) {
			var status placement.ClusterStatus
			f.getJSON(asked.URL+"/v1/admin/placement", &status)
			assert.True(t, status.Nodes[0].HasUpgradeID)
		})
	}
	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGKILL))
	waitUntil(t, func(t *assert.CollectT) { assert.ErrorIs(t, syscall.Kill(nodes[0].PID, 0), syscall.ESRCH) })
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(copyPath)))
	startProcess(f, nodes[0].Command...)
	waitUntil(t, func(t *assert.CollectT) { assert.DirExists(t, filepath.Join(directory, "db.damaged")) })
	waitUntilReady(t, nodes[0].URL)
	f.checkReleasedData(nodes[0].URL)
}

func TestAnyDamageToAReleasedBackupNamesItsFile(t *testing.T) {
	f := startClientFixture(t, nil)
	f.extractReleasedData(firstRelease)
	bucket := objectstore.OpenDirectory(filepath.Join(f.directory, "backup"))
	source, err := backup.OpenSource(t.Context(), bucket)
	require.NoError(t, err)
	smallest := slices.MinFunc(source.Files, func(a, b archive.File) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
	source.Files, source.Totals = []archive.File{smallest}, smallest.Totals
	verifyBackup := func() error {
		inventory, err := backup.Verify(t.Context(), source, backup.Options{Parallelism: 1, EventCounter: new(atomic.Uint64)})
		return cmp.Or(err, inventory.Check())
	}
	require.NoError(t, verifyBackup())
	path := bucket.Locate(smallest.Name)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	variants := [][]byte{append(slices.Clone(original), 'x')}
	for offset := range original {
		flipped := slices.Clone(original)
		flipped[offset] ^= 1
		variants = append(variants, flipped, original[:offset])
	}
	for _, damaged := range variants {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.ErrorContains(t, verifyBackup(), path, "%q", damaged)
	}
	require.NoError(t, os.Remove(path))
	require.ErrorContains(t, verifyBackup(), path)
}
