package main

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

const claimSchema = "\uFEFF{\"types\": {\r\n" + `"claimed": {"type": "object", "required": ["job"], "properties": {"job": {"type": "integer"}}}},
	"claims": {"claimed": {"/by": "sub", "/crew": "crew"}}}`

type schemaFixture struct {
	*clientFixture
	adminFlag, userToken string
}

func startSchemaFixture(t *testing.T) *schemaFixture {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{
		NodeCount: 3, IsInMemory: true, Configure: func(config *node.Config) { config.Auth.Secret = []byte(rightsSecret) },
	})
	return &schemaFixture{f, "--token=" + f.mintToken("--right=admin"), f.mintToken("--right=write", "--subject=ann", "--claim=crew=7")}
}

func (f *schemaFixture) setSchema(prefix, document string) {
	f.writeFile("schema.json", document)
	f.mustRun("", "admin", "set-schema", "--store-prefix", prefix, "schema.json", f.adminFlag)
}

func (f *schemaFixture) openDevice(options client.Options) *client.Store {
	options.Server.Token = func(context.Context) (string, error) { return f.userToken, nil }
	return f.openCustomDevice(options)
}

func formatClaim(job any, by string) string {
	return fmt.Sprintf(`{"job":%v,"by":%q,"crew":"7"}`, job, by)
}

func TestSchemaAppliesToHTTPPushesAndImports(t *testing.T) {
	f := startSchemaFixture(t)
	push := func(nodeIndex int, storeID, id, data string) []string {
		return []string{"push", storeID, "--type=claimed", "--id", id, "--data", data, "--token", f.userToken, "--url", f.URL(nodeIndex)}
	}
	f.mustRun("", push(0, "crew", "old", "null")...)
	f.setSchema("cr", claimSchema)
	for nodeIndex := range 3 {
		f.requireFailure(`data violates the rule "type" of the schema of type "claimed"`, "", push(nodeIndex, "crew", "a", "null")...)
		assert.Contains(t, f.mustRun("", push(nodeIndex, "crew", "old", "null")...), `"seq":1,"duplicate":true`)
	}
	f.requireFailure("schema_violation", "", push(0, "crew", "a", formatClaim(1, "bob"))...)
	assert.Contains(t, f.mustRun("", push(0, "crew", "a", formatClaim(1, "ann"))...), `"seq":2`, "a violation must not use up the ID")
	f.mustRun("", push(0, "other", "a", "null")...)

	lines := ""
	for index, job := range []string{"1", "2", `"three"`} {
		lines += fmt.Sprintf(`{"client_id":"c","id":"%d","type":"claimed","data":%s}`+"\n", index, formatClaim(job, "bob"))
	}
	f.requireFailure("line 3", lines, "import", "crew-copy", f.adminFlag)
	assert.Contains(t, f.mustRun("", "stores", "--prefix=crew-copy", f.adminFlag), `"head_seq":2`)

	for nodeIndex := range 3 {
		f.Stop(nodeIndex)
	}
	for nodeIndex := range 3 {
		f.Restart(nodeIndex)
	}
	f.requireFailure("data/job violates", "", push(1, "crew", "b", formatClaim(1.5, "ann"))...)
	assert.Contains(t, f.mustRun("", "admin", "list-schemas", f.adminFlag), `"/by": "sub"`)
	assert.Contains(t, f.mustRun("", "admin", "remove-schema", "--store-prefix=cr", f.adminFlag), "is removed")
	assert.Contains(t, f.mustRun("", "admin", "remove-schema", "--store-prefix=cr", f.adminFlag), "has no schema")
	f.mustRun("", push(2, "crew", "b", "null")...)
}

func TestSchemaRefusesEventsAndReplacementsOfADevice(t *testing.T) {
	f := startSchemaFixture(t)
	f.setSchema("", claimSchema)
	device := f.openDevice(client.Options{
		Rebase: func(view client.View, event *client.Event) client.Decision {
			if event.Type == "draft" {
				return client.Replace(client.Event{Type: "claimed", Data: json.RawMessage(formatClaim(9, "bob"))})
			}
			return client.Keep()
		},
	})
	device.GoOffline()
	f.mustRun("", "push", "crew", "--type=note", "--data=1", f.adminFlag)
	expectedReasons := []string{"", `data violates the rule "type"`, `data/by violates the rule "claims"`, `data/by violates the rule "claims"`, ""}
	var receipts []*client.Receipt
	for _, event := range []client.Event{
		{Type: "claimed", Data: json.RawMessage(formatClaim(1, "ann"))}, {Type: "claimed", Data: json.RawMessage("null")},
		{Type: "claimed", Data: json.RawMessage(formatClaim(2, "bob"))}, {Type: "draft", Data: json.RawMessage("1")}, {Type: "note", Data: json.RawMessage("1")},
	} {
		receipt, err := device.Commit(event)
		require.NoError(t, err)
		receipts = append(receipts, receipt)
	}
	device.GoOnline()
	for index, receipt := range receipts {
		outcome, err := receipt.Wait(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expectedReasons[index] != "", outcome.Kind == client.Refused, "event %d: %+v", index, outcome)
		assert.Contains(t, outcome.Reason, expectedReasons[index])
	}
	assert.Contains(t, f.mustRun("", "stores", f.adminFlag), `"head_seq":3`)
}

func TestEventsOfAnOutdatedAppStayPendingUntilItsUpgrade(t *testing.T) {
	f := startSchemaFixture(t)
	f.setSchema("crew", `{"min_reducer_version": 2}`)
	device := f.openDevice(client.Options{})
	_, err := device.Commit(client.Event{Type: "note", Data: json.RawMessage("1")})
	require.NoError(t, err)
	f.mustRun("", "push", "crew", "--type=note", "--data=1", f.adminFlag)
	waitUntil(t, func(t *assert.CollectT) {
		status := device.Status()
		assert.ErrorContains(t, status.LastError, "takes events only from version 2")
		assert.Equal(t, []int{1, 1}, []int{status.PendingCount, int(status.Cursor.Seq)})
	})
	require.NoError(t, device.Close())
	device = f.openDevice(client.Options{ReducerVersion: 2})
	require.NoError(t, device.WaitUntilSynced(t.Context()))
	assert.Contains(t, f.mustRun("", "stores", f.adminFlag), `"head_seq":2`)
}

func TestSetSchemaNamesTheCauseOfARefusal(t *testing.T) {
	f := startClientFixture(t, nil)
	for document, expected := range map[string]string{
		claimSchema: "takes no tokens", `{"types": {"t": {"type": "text"}}}`: `schema.json: schema: type "t"`, `{"types": {},}`: "schema.json",
	} {
		f.writeFile("schema.json", document)
		f.requireFailure(expected, "", "admin", "set-schema", "--store-prefix=", "schema.json")
	}
	f.requireFailure("--store-prefix", "", "admin", "set-schema", "schema.json")
}

func TestNodeThatMissedASchemaCommitsNoViolation(t *testing.T) {
	f := startSchemaFixture(t)
	f.Stop(2)
	f.writeFile("schema.json", claimSchema)
	f.requireFailure("NOT in force: nodes [3]", "", "admin", "set-schema", "--store-prefix=crew", "schema.json", f.adminFlag)
	api, err := apiclient.New(apiclient.Config{URLs: []string{f.URL(2)}, GetToken: func(context.Context) (string, error) { return f.userToken, nil }})
	require.NoError(t, err)
	f.Restart(2)
	var pushes sync.WaitGroup
	for index := range 8 {
		pushes.Go(func() {
			event := eventlog.Event{ID: "a", Type: "claimed", Data: []byte("null"), ConflictKeys: []string{}}
			_, err := api.Push(t.Context(), fmt.Sprint("crew-", index), apiwire.Push{ClientID: "c", Events: []eventlog.Event{event}})
			assert.ErrorContains(t, err, "schema_violation")
		})
	}
	pushes.Wait()
}

func TestViolatingLineOfAFileChangesNothing(t *testing.T) {
	f := startSchemaFixture(t)
	formatLine := func(number int, data string) string {
		return fmt.Sprintf(`{"client_id":"c","id":"e.%d","type":"claimed","data":%s}`+"\n", number, data)
	}
	lines := formatLine(1, "null")
	for _, command := range []string{"push", "import"} {
		f.mustRun(lines, command, "crew-"+command, f.adminFlag)
	}
	f.setSchema("crew", claimSchema)
	for number := 2; number <= 1500; number++ {
		lines += formatLine(number, formatClaim(number, "ann"))
	}
	for _, test := range []struct{ command, tokenFlag, badData string }{
		{"push", "--token=" + f.userToken, formatClaim(1, "bob")}, {"import", f.adminFlag, "null"},
	} {
		storeID := "crew-" + test.command
		f.writeFile("events.jsonl", lines+formatLine(1501, test.badData))
		f.requireFailure("line 1501", "", test.command, storeID, "events.jsonl", test.tokenFlag)
		assert.Contains(t, f.mustRun("", "stores", "--prefix", storeID, f.adminFlag), `"head_seq":1}`)
		f.writeFile("events.jsonl", lines)
		f.mustRun("", test.command, storeID, "events.jsonl", test.tokenFlag)
		assert.Contains(t, f.mustRun("", "stores", "--prefix", storeID, f.adminFlag), `"head_seq":1500}`, "the committed violation passes")
	}
}
