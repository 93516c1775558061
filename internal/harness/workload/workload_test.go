package workload

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const workloadDirectory = "../../../workloads"

func loadWorkload(t testing.TB, name string) *Workload {
	w, err := Load(filepath.Join(workloadDirectory, name))
	require.NoError(t, err)
	return w
}

func readSmokeText(t testing.TB) string {
	data, err := os.ReadFile(filepath.Join(workloadDirectory, "smoke.json"))
	require.NoError(t, err)
	return string(data)
}

func TestGeneratorMatchesTestVector(t *testing.T) {
	store, hash := NewGenerator(loadWorkload(t, "smoke.json")).NewStore(0, 0), sha256.New()
	for index, event := range store.LiveEvents() {
		if index == 0 {
			require.InDelta(t, 0.004286, event.Time.Seconds(), 5e-7)
			require.Equal(t, []int{4, 20}, []int{event.Writer, event.Job})
			require.Equal(t, `{"accuracy_m":6,"battery_percent":44,"device_id":"4afb4fc8-599f-ac0a-a23e-9156d3b33ed8","heading_deg":236,`+
				`"id":"c39418c9-ddb8-7948-4454-b492f7e06840","job_id":"67944f02-5b74-ecbe-b5fd-c7a9f3eb21f4","latitude":51.385974,`+
				`"longitude":0.064962,"speed_kmh":47,"time_ms":1800000000004,"type":"location_reported"}`, string(event.AppendPayload(nil, nil)))
		}
		if index < 100 && !event.Type.IsConditional() {
			hash.Write(event.AppendPayload(nil, nil))
		}
	}
	require.Equal(t, "136f3d616aaf56b0", hex.EncodeToString(hash.Sum(nil)[:8]))
}

func TestDepotPayloadsHaveDocumentedSizes(t *testing.T) {
	store := NewGenerator(loadWorkload(t, "depot.json")).NewStore(0, 0)
	var sizes []int
	totalSize := 0
	for _, event := range store.LiveEvents() {
		payload := event.AppendPayload(nil, nil)
		require.True(t, json.Valid(payload))
		sizes, totalSize = append(sizes, len(payload)), totalSize+len(payload)
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 120_000, len(sizes), 0.01)
	require.InDelta(t, 309, totalSize/len(sizes), 4)
	require.InDelta(t, 286, sizes[len(sizes)/2], 2)
}

func TestBurstsMultiplyRate(t *testing.T) {
	w := loadWorkload(t, "lan.json")
	w.Groups[0].Bursts = []Burst{{time.Second, 3 * time.Second, 2}, {2 * time.Second, 4 * time.Second, 3}, {5 * time.Second, time.Hour, 0}}
	var eventCounts [5]float64
	for _, event := range NewGenerator(w).NewStore(0, 0).LiveEvents() {
		eventCounts[event.Time/time.Second]++
	}
	require.InEpsilonSlice(t, []float64{2000, 4000, 12000, 6000, 2000}, eventCounts[:], 0.07)
}

func TestPreloadedEventsSeeAllEarlierOnes(t *testing.T) {
	store := NewGenerator(loadWorkload(t, "smoke.json")).NewStore(0, 0)
	revisions, latest := store.IndexRevisions(), map[string]string{}
	for index := range store.PreloadCount {
		var decoded struct {
			ID       string `json:"id"`
			JobID    string `json:"job_id"`
			Revision string `json:"expected_revision"`
			TimeMs   int64  `json:"time_ms"`
		}
		payload, event := revisions.AppendPreloadPayload(nil, index)
		require.NoError(t, json.Unmarshal(payload, &decoded))
		require.Equal(t, store.GetJobID(event.Job), decoded.JobID)
		require.InDelta(t, EpochMs+(index-store.PreloadCount)*50+25, decoded.TimeMs, 25)
		require.Equal(t, latest[decoded.JobID], string(revisions.AppendRevision(nil, event.Job, index)))
		if event.Type.IsConditional() {
			require.Equal(t, latest[decoded.JobID], decoded.Revision)
			latest[decoded.JobID] = decoded.ID
		}
	}
	require.NotEmpty(t, latest)
}

func TestDevicesAndReadersFollowRules(t *testing.T) {
	store := NewGenerator(loadWorkload(t, "smoke.json")).NewStore(0, 0)
	device := store.GetDevice(8)
	require.True(t, device.StartsOffline)
	require.Equal(t, 20, device.PendingCount)
	require.InDelta(t, 1000, device.StartSeq, 500)
	require.InDelta(t, 3.5, device.OfflinePeriods[0].End.Seconds(), 0.5)
	require.Equal(t, []Interval{{5 * time.Second, 7 * time.Second}}, store.GetDevice(6).OfflinePeriods)
	var indexes []int
	for _, reader := range store.ListReaders() {
		indexes = append(indexes, reader.Device.Index)
	}
	require.Equal(t, []int{12, 13, 8, 6}, indexes)
}

func TestScaleChangesOnlyCounts(t *testing.T) {
	w := loadWorkload(t, "fleet.json")
	require.Error(t, w.Scale(0))
	require.NoError(t, w.Scale(0.002))
	var storeCounts []int
	for _, group := range w.Groups {
		storeCounts = append(storeCounts, group.StoreCount)
	}
	require.Equal(t, []int{1, 1, 2, 397}, storeCounts)
	require.Equal(t, 3, w.ServerCount)
	generator, totalRate := NewGenerator(w), 0.0
	for index := range 397 {
		totalRate += generator.NewStore(3, index).EventRate
	}
	require.InDelta(t, 0.4*397, totalRate, 1e-6)
}

func TestLoadAcceptsAllWorkloads(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loadWorkload(t, filepath.Base(path))
	}
}

func TestParseAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	text := readSmokeText(t)
	wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{"\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n\r\n"), wideText} {
		w, err := Parse([]byte(variant))
		require.NoError(t, err)
		require.Equal(t, loadWorkload(t, "smoke.json"), w)
	}
}

func TestParseNamesCauseOfError(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{`"seed": 1,`, `"Seed": 1,`, `unknown key "Seed"`},
		{`"seed": 1,`, ``, `missing key "seed"`},
		{`"seed": 1,`, `"seed": 1, "seed": 2,`, `line 4: duplicate key "seed"`},
		{`"seed": 1,`, `"seed": 1,,`, `line 4: invalid character`},
		{`"format_version": 1`, `"format_version": 2, "x": 1`, `format_version: found 2, expected 1`},
		{`"device_count": 12`, `"device_count": 1.5`, `groups[0].device_count: found 1.5, expected an integer`},
		{`"writer_count": 10`, `"writer_count": 13`, `expected an integer from 0 to 12`},
		{`{"network": "office"}`, `{"network": "wifi"}`, `found "wifi", expected the name of a network`},
		{`{"network": "office"}`, `{}`, `exactly one of "first_device" and "network"`},
		{`"item_id": "uuid"`, `"id": "uuid"`, `field name "id" is reserved`},
		{`[3, 4]`, `[4, 3]`, `until_s.uniform[1]: found 3`},
		{`"faults": []`, `"faults": [{"at_s": 1, "for_s": 1, "action": "reboot", "targets": ["all"]}]`, `found "reboot"`},
		{`"faults": []`, `"faults": ` + strings.Repeat("[", 99) + strings.Repeat("]", 99), `nesting exceeds`},
	} {
		_, err := Parse([]byte(strings.Replace(readSmokeText(t), testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestQuoteUsesOnlyMandatoryEscapes(t *testing.T) {
	require.Equal(t, `"<é>`+"\u2028"+`\"\\\n\u0001"`, quote("<é>\u2028\"\\\n\x01"))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(readSmokeText(f)))
	f.Add([]byte(``))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		require.Equal(t, w == nil, err != nil)
	})
}

func BenchmarkPreloadPayload(b *testing.B) {
	store := NewGenerator(loadWorkload(b, "depot.json")).NewStore(0, 0)
	revisions := store.IndexRevisions()
	var payload []byte
	for index := 0; b.Loop(); index++ {
		payload, _ = revisions.AppendPreloadPayload(payload[:0], index%store.PreloadCount)
	}
}
