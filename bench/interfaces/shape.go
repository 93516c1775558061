package main

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	deviceCount        = 200
	wordCount          = 4000
	eventsPerEntity    = 10
	randomPayloadSize  = 1 << 10
	largestPayloadSize = eventlog.MaxDataSize - 1<<10
)

// shape describes an input at scale 1. None shares a schema with the harness's workloads.
type shape struct {
	name                   string
	eventCount, storeCount int
	// hasRandomIDs keeps the deduplication index from storing ranges.
	hasRandomIDs bool
	appendFields func(g *generator, payload []byte) []byte
}

var shapes = []shape{
	{"small", 1000, 1, false, (*generator).appendOrder},
	{"orders", 500_000, 1, false, (*generator).appendOrder},
	{"random", 100_000, 1, true, (*generator).appendRandomText},
	{"large", 200, 1, false, (*generator).appendDocument},
	{"stores", 400_000, 20_000, false, (*generator).appendOrder},
}

type generator struct {
	*rand.Rand
	words []string
}

// generateEvents yields the same events for the same arguments. An event is valid until the next.
func (s shape) generateEvents(seed uint64) iter.Seq[*eventlog.Event] {
	return func(yield func(*eventlog.Event) bool) {
		g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
		letters := []rune("eeeeetttaaaooiinnsshhrrddllcumwfgypbvkäé")
		for range wordCount {
			word := make([]rune, 2+g.IntN(8))
			for index := range word {
				word[index] = letters[g.IntN(len(letters))]
			}
			g.words = append(g.words, string(word))
		}
		var clientIDs, idPrefixes [deviceCount]string
		var commitCounts [deviceCount]int
		for device := range deviceCount {
			clientIDs[device], idPrefixes[device] = fmt.Sprintf("till-%08x", g.Uint32()), fmt.Sprintf("%012x.", g.Uint64()>>16)
		}
		var event eventlog.Event
		for index := range s.eventCount {
			device, entity := g.drawSkewed(deviceCount), "order/"+strconv.Itoa(g.drawSkewed(1+s.eventCount/eventsPerEntity))
			commitCounts[device]++
			event.Seq, event.ClientID, event.ID = uint64(index+1), clientIDs[device], idPrefixes[device]+strconv.Itoa(commitCounts[device])
			if s.hasRandomIDs {
				event.ID = fmt.Sprintf("%016x%016x", g.Uint64(), g.Uint64())
			}
			event.Type, event.ConflictKeys = g.words[g.drawSkewed(12)], eventlog.Scope{entity}
			event.Data = append(s.appendFields(g, append(append(append(event.Data[:0], `{"entity":"`...), entity...), `",`...)), '}')
			if !yield(&event) {
				return
			}
		}
	}
}

// drawSkewed returns an index below count. Low indexes are the most frequent.
func (g *generator) drawSkewed(count int) int {
	share := g.Float64()
	return int(share * share * share * float64(count))
}

func (g *generator) appendWords(text []byte, minSize int) []byte {
	for endSize := len(text) + minSize; len(text) < endSize; {
		separator := " "
		if g.IntN(16) == 0 {
			separator = `\n`
		}
		text = append(append(text, g.words[g.drawSkewed(wordCount)]...), separator...)
	}
	return text
}

func (g *generator) appendOrder(payload []byte) []byte {
	payload = strconv.AppendInt(append(payload, `"placed_at":`...), 1_900_000_000_000+g.Int64N(1<<32), 10)
	payload = append(payload, `,"lines":[`...)
	for range 1 + g.drawSkewed(6) {
		payload = strconv.AppendInt(append(payload, `{"sku":`...), int64(g.drawSkewed(100_000)), 10)
		payload = strconv.AppendInt(append(payload, `,"cents":`...), g.Int64N(20_000), 10)
		payload = append(g.appendWords(append(payload, `,"name":"`...), 10), `"},`...)
	}
	payload = append(payload[:len(payload)-1], `],"note":"`...)
	return append(g.appendWords(payload, min(int(math.Exp(3.8+g.NormFloat64())), 8<<10)), '"')
}

// appendRandomText draws from nearly all of printable ASCII, which compresses by a fifth at most.
func (g *generator) appendRandomText(payload []byte) []byte {
	payload = append(payload, `"secret":"`...)
	for len(payload) < randomPayloadSize {
		if character := byte(' ' + g.IntN(95)); character != '"' && character != '\\' {
			payload = append(payload, character)
		}
	}
	return append(payload, '"')
}

func (g *generator) appendDocument(payload []byte) []byte {
	return append(g.appendWords(append(payload, `"text":"`...), largestPayloadSize-g.IntN(largestPayloadSize/8)), '"')
}
