package node_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/node"
)

func TestAdminEndpointsRefuseWhatTheyWouldIgnore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	postBody := func(path, body string) int {
		response, err := http.Post(c.URL(0)+node.AdminPrefix+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, path := range []string{"node", "cluster", "placement", "backup", "stores/crew"} {
		status, _ := sendRequest(t, http.MethodGet, c.URL(0)+node.AdminPrefix+path+"?local=true", "")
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
		status, _ := sendRequest(t, http.MethodGet, c.URL(0)+node.AdminPrefix+path, "")
		assert.Equal(t, http.StatusOK, status, path)
	}
	assert.Equal(t, http.StatusOK, postBody("nodes/1/activate", "{}"))
}

func TestKnownBugDelayedDrainReversesALaterActivation(t *testing.T) {
	knownbug.ExpectFailure(t, "K200")
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, PartitionCount: 1, IsInMemory: true})
	target, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	isReleased, isDelivered := make(chan struct{}), make(chan struct{})
	// This proxy does not pass on that its client has closed the connection.
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		defer close(isDelivered)
		<-isReleased
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), request.Clone(t.Context()))
	}))
	defer proxy.Close()
	client, err := apiclient.New(apiclient.Config{URLs: []string{proxy.URL, c.URL(1)}, SilenceTimeout: 2 * time.Second})
	require.NoError(t, err)
	for _, action := range []string{"drain", "activate"} {
		assert.NoError(t, client.CallJSON(t.Context(), http.MethodPost, node.AdminPrefix+"nodes/4/"+action, nil, nil))
	}
	close(isReleased)
	<-isDelivered
	var status placement.ClusterStatus
	require.NoError(t, client.CallJSON(t.Context(), http.MethodGet, node.AdminPrefix+"placement", nil, &status))
	require.Equal(t, placement.NodeActive, status.Nodes[3].State)
}
