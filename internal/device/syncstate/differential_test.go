package syncstate_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/typescript"
)

const generatedStepCount = 400

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random tests")
	seedCount = flag.Uint64("seed-count", 40, "the number of seeds of the random tests")
)

// TestDifferential records random scenarios with this SDK's output, and runs them on
// the TypeScript SDK. With -artifacts, go test keeps the files.
func TestDifferential(t *testing.T) {
	packageDirectory, directory := typescript.RequireSDK(t), t.ArtifactDir()
	defer func(length int) { maxListLength = length }(maxListLength)
	maxListLength = math.MaxInt
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("seed-%d.txt", seed)), generateScenario(t, seed), 0o600))
	}
	command := exec.CommandContext(t.Context(), "npm", "test", "--", "--reporter=dot", "test/scenario/scenario.test.ts")
	command.Dir, command.Env = packageDirectory, append(os.Environ(), "GENERATED_SCENARIO_DIRECTORY="+directory, "NO_COLOR=1")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	require.Contains(t, string(output), fmt.Sprintf("%d passed", *seedCount))
}

// generator draws the inputs of a scenario. The server's messages come from a real
// sequencer, on which the scenario's device contends with others.
type generator struct {
	*scenario
	t        *testing.T
	random   *rand.Rand
	node     *simulatedNode
	commands []string
	// ownSizes holds the values of own_size to draw from.
	ownSizes []int
	// eventCount and recoveryCount keep event IDs and stream names unique.
	eventCount, recoveryCount int
	hasTopics                 bool
}

func newGenerator(t *testing.T, seed uint64) *generator {
	g := &generator{scenario: newScenario(), t: t, random: rand.New(rand.NewPCG(seed, 0)), ownSizes: []int{0, 200}}
	g.node = newSimulatedNode(g)
	g.onEffects = g.node.links[0].sendEffects
	return g
}

func generateScenario(t *testing.T, seed uint64) (text []byte) {
	g := newGenerator(t, seed)
	if g.hasTopics = seed%3 == 0; g.hasTopics {
		g.ownSizes = []int{0} // The SDKs store topics in different forms.
	}
	for range generatedStepCount {
		g.commands, g.output = nil, nil
		for g.random.IntN(4) > 0 {
			g.runRandomAction()
		}
		g.addCommand("wait ms=%d", drawElement(g, 1, 5, 5, 20, 20, 100))
		output := g.output
		output = append(output, g.runStep(t, &datadriven.TestData{}))
		text = fmt.Appendf(text, "run\n%s\n----\n%s\n\n", strings.Join(g.commands, "\n"), strings.Join(output, "\n"))
	}
	return text
}

func (g *generator) addCommand(format string, arguments ...any) {
	line := strings.TrimSpace(fmt.Sprintf(format, arguments...))
	g.commands = append(g.commands, line)
	g.runCommand(g.t, parseCommand(line))
}

func drawElement[Element any](g *generator, elements ...Element) Element {
	return elements[g.random.IntN(len(elements))]
}

func (g *generator) runRandomAction() {
	link := drawElement(g, g.node.links...)
	if g.hasTopics && g.random.IntN(60) == 0 {
		g.changeTopics()
	}
	switch percentile := g.random.IntN(100); {
	case percentile < 70:
		g.node.advanceLink(link)
	case percentile < 82:
		g.node.applyCommits()
	case percentile < 90:
		g.commitEvents(link)
	case percentile < 95:
		g.addCommand("%s", drawElement(g, "show", "show", "save"))
	case percentile < 98:
		g.addCommand("stream %t%d%s", g.machine.GetSubscription() == nil, g.recoveryCount, drawElement(g, "a", "a resume", "a resume limit=2", "a confirmed", "b resume type=claim"))
	default:
		g.injectFault(link)
	}
}

func (g *generator) changeTopics() {
	names := make([]string, g.random.IntN(8))
	for index := range names {
		names[index] = drawElement(g, "a", "a", "a", "é", "\uff21", "\U0001f600", "__proto__", "__*", "t")
	}
	g.addCommand("%s %s", drawElement(g, "topics", "topics", "topics", "topics", "forbid", "whole-store"), strings.Join(names, " "))
}

func (g *generator) injectFault(link *simulatedLink) {
	switch g.random.IntN(11) {
	case 0, 1, 2:
		g.node.closeLink(link)
	case 3, 4, 5:
		g.node.closeLink(g.node.links[0])
		g.addCommand("open%s", drawElement(g, "", " skip"))
	case 6, 7:
		g.addCommand("wait ms=%d", drawElement(g, 1000, 10_000, 15_000, 120_000, 3_600_000, 3_600_000))
	case 8:
		g.node.startTerm()
	case 10:
		g.discardEvent()
	case 9:
		g.restoreBackup()
	}
}

// restoreBackup cuts the log and recovers all devices.
func (g *generator) restoreBackup() {
	g.addCommand("recover own_size=%d", drawElement(g, g.ownSizes...))
	g.recoveryCount++
	g.node.restoreBackup(g.random.IntN(len(g.server.log) + 1))
}

func (g *generator) discardEvent() {
	if events := g.machine.ListRecovered(); len(events) > 0 {
		g.addCommand("discard %s", drawElement(g, events...).Event.ID)
	}
}

func (g *generator) commitEvents(link *simulatedLink) {
	words := make([]string, drawElement(g, 1, 1, 1, 2, 2, 4))
	for index := range words {
		eventType := drawElement(g, "claim", "claim", "release", "release", "strict", "stamp", "rekey", "handover", "note", "number")
		key := drawElement(g, "a", "é", "\uff21", "\U0001f600", "__proto__")
		data := `"` + key + `"`
		if g.random.IntN(20) == 0 {
			eventType, data = drawElement(g, "fail", "invalid", "throw", "note"), drawElement(g, data, "#36000")
		}
		scope := drawElement(g, "", "", "@", "@"+key, "@"+key, "@a,"+key)
		if g.hasTopics && g.random.IntN(4) > 0 {
			eventType, scope = drawElement(g, eventType, eventType, eventType, "retopic", "widen"), drawElement(g, "@", "@a", "@"+key)+drawElement(g, "", "^t", "^t,"+key)
		}
		g.eventCount++
		words[index] = fmt.Sprintf("%s/e.%d:%s:%s%s", link.clientID, g.eventCount, eventType, data, scope)
	}
	if link.peer == nil {
		g.addCommand("%s %s", drawElement(g, "commit", "commit-atomic"), strings.Join(words, " "))
		return
	}
	for _, record := range parseEvents(words) {
		link.peer.Commit(record.Event)
	}
}
