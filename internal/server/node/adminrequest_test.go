package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

func TestAdminEndpointsRefuseWhatTheyWouldIgnore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	postBody := func(path, body string) int {
		response, err := http.Post(c.URL(0)+apiwire.AdminPrefix+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, path := range []string{"node", "cluster", "placement", "backup", "stores/crew"} {
		status, _ := sendRequest(t, http.MethodGet, c.URL(0)+apiwire.AdminPrefix+path+"?local=true", "")
		assert.Equal(t, http.StatusBadRequest, status, path)
	}
	for path, fields := range map[string]string{
		"delete-store": `"store_id":"crew",`, "mark-event": `"store_id":"crew","seq":1,`, "nodes": `"id":2,"peer_address":"127.0.0.1:1",`,
		"accept-data-loss": "", "assert-disk-current": "", "nodes/1/activate": "", "nodes/1/assert-disk-current": "",
	} {
		valid := "{" + strings.TrimSuffix(fields, ",") + "}"
		assert.Equal(t, http.StatusBadRequest, postBody(path+"?dry_run=true", valid), path)
		assert.Equal(t, http.StatusBadRequest, postBody(path, "{"+fields+`"dry_run":true}`), path)
		assert.Equal(t, http.StatusBadRequest, postBody(path, valid+"{}"), path)
	}
	for _, path := range []string{"restore", "backup/page"} {
		assert.Equal(t, http.StatusBadRequest, postBody(path+"?dry_run=true", ""), path)
	}
	for _, body := range []string{"{\"store_id\":\"m\xfcller\"}", `{"store_id":"\ud800"}`, `{"store_id":"a","store_id":"b"}`} {
		assert.Equal(t, http.StatusBadRequest, postBody("delete-store", body), body)
	}

	for _, path := range []string{"stores/-?store_id=crew", "node?access_token="} {
		status, _ := sendRequest(t, http.MethodGet, c.URL(0)+apiwire.AdminPrefix+path, "")
		assert.Equal(t, http.StatusOK, status, path)
	}
	assert.Equal(t, http.StatusOK, postBody("nodes/1/activate", `{"base_version":1000}`))

	for path, unconditional := range map[string]string{
		"nodes": `{"id":2,"peer_address":"127.0.0.1:1"}`, "nodes/1/activate": "{}", "nodes/1/drain": "{}", "nodes/1/remove": "{}",
		"assert-disk-current": "{}", "nodes/1/assert-disk-current": `{"start_ids":{}}`, "accept-data-loss": `{"is_confirmed":true,"start_ids":{"1":"a"}}`,
	} {
		assert.Equal(t, http.StatusBadRequest, postBody(path, unconditional), path)
	}
}
