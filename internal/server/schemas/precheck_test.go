package schemas

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

var (
	sampleNumbers = strings.Fields("0 -0 1 1.0 1.5 -1 2 1e0 1e-400 -1e-400 1e400 -1e400 0.99999999999999999999 1.00000000000000000001 9007199254740992 9007199254740993")
	sampleScalars = append(strings.Fields(`null true "" "a" "ab" "é" "1" "2027-01-10"`), sampleNumbers...)
)

func drawSample(random *rand.Rand, samples ...string) string {
	return samples[random.IntN(len(samples))]
}

func drawValue(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(2) == 0 {
		return drawSample(random, sampleScalars...)
	}
	template := drawSample(random, `[]`, `[X]`, `[X,Y]`, `{}`, `{"a":X}`, `{"b":X}`, `{"a":X,"b":Y}`)
	return strings.NewReplacer("X", drawValue(random, depth-1), "Y", drawValue(random, depth-1)).Replace(template)
}

func drawSchema(random *rand.Rand, depth int) string {
	if depth == 0 {
		return drawSample(random, "true", "true", "false", `{"$ref":"shared#/small"}`, `{"$ref":"shared#/tree"}`)
	}
	child, count := drawSchema(random, depth-1), drawSample(random, "0", "1", "2")
	keywords := map[string]string{
		"type":    drawSample(random, `"object"`, `"array"`, `"string"`, `"number"`, `"integer"`, `"boolean"`, `["null","integer"]`),
		"minimum": drawSample(random, sampleNumbers...), "maximum": drawSample(random, sampleNumbers...), "exclusiveMinimum": count,
		"const": drawValue(random, 1), "enum": `["a",{"a":[]},1]`, "format": `"date"`, "pattern": `"^a"`, "title": `"a"`,
		"minLength": count, "maxLength": count, "minItems": count, "maxItems": count, "required": `["a"]`, "$ref": `"shared#/small"`,
		"properties": `{"a":` + child + `}`, "additionalProperties": child, "items": child, "not": child, "prefixItems": "[" + child + "]",
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(keywords)) {
		if random.IntN(9) == 0 {
			members = append(members, fmt.Sprintf("%q:%s", name, keywords[name]))
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestPrecheckAcceptsOnlyWhatTheValidatorAccepts(t *testing.T) {
	const shared = `{"small":{"maximum":1,"maxLength":1},"tree":{"type":["array","string"],"items":{"$ref":"#/tree"}}}`
	random, acceptedCount, refusedCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 600 {
		text := drawSchema(random, 2)
		schema, err := Compile(fmt.Appendf(nil, `{"shared":%s,"types":{"t":%s}}`, shared, text))
		require.NoError(t, err, text)
		for range 100 {
			data := drawValue(random, 2)
			value, valueCount, err := decodeValue([]byte(data), MaxValueCount)
			require.NoError(t, err)
			if err = schema.steps.validate(schema.types["t"].validator, value, valueCount); schema.types["t"].precheck(value) {
				require.NoError(t, err, "schema %s, data %s", text, data)
				acceptedCount++
			} else if err != nil {
				refusedCount++
			}
		}
	}
	require.Greater(t, min(acceptedCount, refusedCount), 10_000)
}

func loadDepot(t testing.TB) (schema *Schema, events []eventlog.Event) {
	text, err := os.ReadFile("../../../bench/depot-schema.json")
	require.NoError(t, err)
	schema, err = Compile(text)
	require.NoError(t, err)
	depot, err := workload.Load("../../../workloads/depot.json")
	require.NoError(t, err)
	store := workload.NewGenerator(depot).NewStore(0, 0)
	for index := range 2000 {
		event := store.GetPreloadEvent(index)
		events = append(events, eventlog.Event{Type: event.Type.Name, Data: event.AppendPayload(nil, nil)})
	}
	return schema, events
}

func TestDepotEventsPassThePrecheck(t *testing.T) {
	schema, events := loadDepot(t)
	for _, event := range events {
		value, _, err := decodeValue(event.Data, MaxValueCount)
		require.NoError(t, err)
		require.True(t, schema.types[event.Type].precheck(value), "%s", event.Data)
	}
}

func BenchmarkCheckDepotEvent(b *testing.B) {
	for _, name := range []string{"precheck", "validator"} {
		b.Run(name, func(b *testing.B) {
			schema, events := loadDepot(b)
			for _, rules := range schema.types {
				if name == "validator" {
					rules.precheck = deferToValidator
				}
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := schema.CheckEvent(&events[index%len(events)], nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
