package pushstate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// storeModel stores each ID once.
type storeModel struct {
	t         *testing.T
	random    *rand.Rand
	directory string
	typesByID map[string]string
	history   []string
}

// runPush sends a line for each of types. A failing push reports some lines, and commits at least those.
func (m *storeModel) runPush(path string, types []string, fails bool) (storedCount int) {
	reportedCount, storedCount := len(types)-1, len(types)
	if fails {
		reportedCount = max(len(types)-1-m.random.IntN(3), m.random.IntN(len(types)))
		storedCount = reportedCount + m.random.IntN(len(types)-reportedCount+1)
	}
	m.storeLines(path, types, reportedCount, storedCount, fails)
	return storedCount
}

func (m *storeModel) storeLines(path string, types []string, reportedCount, storedCount int, fails bool) {
	push := Push{StoreID: "crew", URLs: []string{"http://a"}, Path: path, HasAnyEvent: func(_ string, ids []string) (bool, error) {
		return slices.ContainsFunc(ids, func(id string) bool { return m.typesByID[id] != "" }), nil
	}}
	for _, eventType := range types {
		push.Lines = append(push.Lines, DescribeLine(eventlog.Event{Type: eventType}))
	}
	state := New(push)
	require.NoError(m.t, state.Begin(m.directory))
	defer state.Close()
	m.history = append(m.history, fmt.Sprintf("%q %v: fails %t, reported %d, stored %d", path, types, fails, reportedCount, storedCount))
	require.NoError(m.t, state.RecordProgress(reportedCount))
	for index, eventType := range types[:storedCount] {
		m.typesByID[state.GetID(index).String()] = eventType
	}
	if !fails {
		completePush(m.t, state)
	}
}

// Three jobs share some lines. Each pushes its input until it succeeds, and then repeats it or has another.
func TestEachLineOfInterleavedPushesIsStoredOnce(t *testing.T) {
	type job struct {
		path        string
		types       []string
		storedCount int
		isPending   bool
	}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := &storeModel{t: t, random: random, directory: t.TempDir(), typesByID: map[string]string{}}
		jobs := []*job{{}, {path: []string{"", "/a"}[seed%2]}, {path: "/b"}}
		var expected, actual []string
		runJob := func(current *job, fails bool) {
			current.storedCount = max(current.storedCount, model.runPush(current.path, current.types, fails))
			if current.isPending = fails; !fails {
				expected, current.storedCount = append(expected, current.types...), 0
			}
		}
		for step := range 12 {
			current := jobs[random.IntN(len(jobs))]
			switch {
			case current.isPending && random.IntN(2) == 0:
				// The correction changes one of the job's own lines that is not stored, or inserts one.
				if index := current.storedCount; index < len(current.types) && strings.Contains(current.types[index], "-") {
					current.types[index] = fmt.Sprint("corrected-", step)
				} else {
					current.types = append(current.types, fmt.Sprint("inserted-", step))
				}
			case !current.isPending && (current.types == nil || random.IntN(3) > 0):
				current.types = slices.Repeat([]string{"started"}, random.IntN(2))
				for index := range 3 + random.IntN(5) {
					current.types = append(current.types, fmt.Sprintf("job-%d-%d", step, index))
				}
				current.types = append(current.types, slices.Repeat([]string{"finished"}, random.IntN(3))...)
			}
			runJob(current, random.IntN(2) == 0)
		}
		for _, current := range jobs {
			if current.isPending {
				runJob(current, false)
			}
		}
		for _, eventType := range model.typesByID {
			actual = append(actual, eventType)
		}
		slices.Sort(expected)
		slices.Sort(actual)
		require.Equal(t, expected, actual, "seed %d:\n%s", seed, strings.Join(model.history, "\n"))
	}
}
