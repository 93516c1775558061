package schemas

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const testDocument = `{
	"shared": {"job": {"type": "integer", "minimum": 1}},
	"types": {
		"job/claimed #1": {
			"type": "object", "required": ["job"], "$defs": {"time": {"type": "string", "format": "date-time"}},
			"properties": {"job": {"$ref": "shared#/job"}, "at": {"$ref": "#/$defs/time"}, "tags": {"items": {"anyOf": [{"type": "string"}, {"type": "null"}]}}}
		},
		"old": {"$schema": "http://json-schema.org/draft-07/schema#", "items": [{"type": "string"}]},
		"owned": true, "assigned": true, "retired": false
	},
	"claims": {"owned": {"/by": "sub"}, "assigned": {"/to/0": "https://example.com/crews", "/user": "/app/user"}}
}`

func TestCheckEventNamesTheFieldAndTheRule(t *testing.T) {
	schema, err := Compile([]byte(testDocument))
	require.NoError(t, err)
	const claimed, claims = "job/claimed #1", `{"sub":"ann","https://example.com/crews":["a","b"],"app":{"user":9007199254740993}}`
	for _, test := range []struct{ eventType, data, expected string }{
		{claimed, `{"job":1.0,"at":"2027-01-10T08:00:00Z","tags":["a",null],"other":"\ud800"}`, ""},
		{claimed, `null`, `data violates the rule "type" of the schema of type "job/claimed #1": got null, want object`},
		{claimed, `{}`, `data violates the rule "required" of the schema of type "job/claimed #1": missing property 'job'`},
		{claimed, `{"job":0}`, `data/job violates the rule "minimum"`},
		{claimed, `{"job":1,"at":"today"}`, `data/at violates the rule "format"`},
		{claimed, `{"job":1,"tags":["a",2]}`, `data/tags/1 violates the rule "anyOf"`},
		{claimed, `{"job":1,"job":null}`, `duplicate object member name "job"`},
		{claimed, `{"job":1e999999}`, "exceeds 400 characters or an exponent of 400"},
		{claimed, `{"job":1,"tags":[` + strings.Repeat("null,", MaxValueCount) + `null]}`, "more than 65536 values"},
		{"old", `[1]`, `data/0 violates the rule "type"`},
		{"retired", `1`, `data violates the schema of type "retired"`},
		{"unlisted", `null`, ""},
		{"owned", `{"by":"\u0061nn"}`, ""},
		{"owned", `{"by":"bob"}`, `data/by violates the rule "claims" of the schema of type "owned": it must equal the token's claim "sub"`},
		{"owned", `{}`, "it is missing"},
		{"owned", `{"by":"ann","BY":"bob"}`, `it is ambiguous beside "BY"`},
		{"assigned", `{"to":["b"],"user":9007199254740993}`, ""},
		{"assigned", `{"to":["c"],"user":9007199254740993}`, "data/to/0 violates"},
		{"assigned", `{"to":["b"],"user":9007199254740992}`, "data/user violates"},
	} {
		err := schema.CheckEvent(&eventlog.Event{Type: test.eventType, Data: []byte(test.data)}, []byte(claims))
		if test.expected == "" {
			assert.NoError(t, err, test.data)
		} else {
			assert.ErrorContains(t, err, test.expected)
		}
	}
	owned := &eventlog.Event{Type: "owned", Data: []byte(`{"by":null}`)}
	for _, claims := range []string{"", "{}", `{"sub":null}`} {
		assert.ErrorContains(t, schema.CheckEvent(owned, []byte(claims)), `the token has no claim "sub"`)
	}
	assert.NoError(t, schema.CheckImportedEvent(owned))
}

func TestReasonIsBounded(t *testing.T) {
	schema, err := Compile([]byte(`{"types":{"t":{"additionalProperties":{"pattern":"^a$"}}},"refuse_other_types":true}`))
	require.NoError(t, err)
	long := strings.Repeat("é", 100_000)
	err = schema.CheckEvent(&eventlog.Event{Type: "t", Data: []byte(`{"` + long + `":"` + long + `"}`)}, nil)
	require.ErrorContains(t, err, `"pattern"`)
	assert.Less(t, len(err.Error()), 2000)
	assert.ErrorContains(t, schema.CheckEvent(&eventlog.Event{Type: "u", Data: []byte("1")}, nil), `no type "u"`)
}

func TestCompileNamesTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schema.json")
	require.NoError(t, os.WriteFile(path, []byte("true"), 0o600))
	for text, expected := range map[string]string{
		`{}`:                                  "no types",
		`{"type":"object"}`:                   "expected an object with types",
		`{"types":{"t":true,"t":false}}`:      "duplicate",
		`{"types":{"":true}}`:                 "type is empty",
		`{"types":{"t":{"type":"text"}}}`:     `type "t"`,
		`{"types":{"t":{"pattern":"(?=a)"}}}`: `type "t"`,
		`{"types":{"t":{"$ref":"shared#/a"}},"shared":{}}`:                    "shared#/a",
		`{"types":{"t":{"$ref":"file://` + path + `"}}}`:                      "loads no other document",
		`{"types":{"t":{"$ref":"https://schemas.invalid/a.json"}}}`:           "loads no other document",
		`{"types":{"t":{"$schema":"https://schemas.invalid/a.json"}}}`:        "loads no other document",
		`{"types":{"t":true},"claims":{"u":{"/by":"sub"}}}`:                   `type "u", which types lacks`,
		`{"types":{"t":true},"claims":{"t":{"by":"sub"}}}`:                    "no JSON pointer",
		`{"types":{"t":true},"claims":{"t":{"/by":""}}}`:                      "expected a name",
		`{"types":{"t":{"allOf":[{"$ref":"#"}]}}}`:                            "leads back",
		`{"types":{"t":{"$dynamicAnchor":"a","items":{"$dynamicRef":"#a"}}}}`: "not supported",
		`{"min_reducer_version":-1}`:                                          "min_reducer_version",
	} {
		_, err := Compile([]byte(text))
		assert.ErrorIs(t, err, eventlog.ErrInvalid, text)
		assert.ErrorContains(t, err, expected, text)
	}
	_, err := Compile([]byte(`{"types":{"t":{"title":"` + strings.Repeat("a", MaxDocumentSize) + `"}}}`))
	assert.ErrorIs(t, err, eventlog.ErrTooLarge)
}

func TestRegistryUsesTheLongestPrefixOfTheCurrentVersion(t *testing.T) {
	current := placement.Schemas{Version: 1, List: []placement.Schema{
		{StorePrefix: "a", Document: `{"min_reducer_version":1}`}, {StorePrefix: "a/b", Document: `{"min_reducer_version":2}`}, {StorePrefix: "broken", Document: "{}"},
	}}
	registry := NewRegistry(func() (placement.Schemas, uint64) { return current, current.Version })
	getVersion := func(storeID string) uint64 {
		schema, _, err := registry.FindSchema(storeID)
		require.NoError(t, err)
		if schema == nil {
			return 0
		}
		return schema.MinReducerVersion
	}
	assert.Equal(t, []uint64{1, 2, 0}, []uint64{getVersion("a/c"), getVersion("a/b/c"), getVersion("b")})
	_, _, err := registry.FindSchema("broken")
	require.Error(t, err)
	assert.NotErrorIs(t, err, eventlog.ErrInvalid)

	current = placement.Schemas{Version: 2, List: []placement.Schema{{Document: `{"min_reducer_version":3}`}}}
	assert.Equal(t, []uint64{3, 3}, []uint64{getVersion("a/b"), getVersion("b")})
}

func TestRecursiveSchemaTakesBoundedSteps(t *testing.T) {
	const children = `"children":{"items":{"$ref":"#"}}`
	schema, err := Compile([]byte(`{"types":{
		"tagged":{"$defs":{"b":{"properties":{"kind":{"enum":["b",{}]},` + children + `}}},
			"oneOf":[{"properties":{"kind":{"const":"a"},` + children + `}},{"$ref":"#/$defs/b"},{"properties":{"kind":{"const":"c"},` + children + `}}]},
		"untagged":{"not":{"not":{"allOf":[{"properties":{` + children + `}},{"additionalProperties":{"items":{"$ref":"#"}}}]}}}}}`))
	require.NoError(t, err)
	check := func(eventType string, depth int, leafKind string) error {
		data := strings.Repeat(`{"kind":"b","children":[`, depth) + `{"kind":"` + leafKind + `"}` + strings.Repeat("]}", depth)
		return schema.CheckEvent(&eventlog.Event{Type: eventType, Data: []byte(data)}, nil)
	}
	assert.NoError(t, check("tagged", 31, "c"))
	assert.ErrorContains(t, check("tagged", 31, "d"), `the rule "oneOf"`)
	assert.NoError(t, check("untagged", 4, "c"))
	assert.ErrorContains(t, check("untagged", 31, "c"), "steps")
	assert.NoError(t, check("untagged", 4, "c"))
}
