package httpapi_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
	"github.com/wistera/lineal/internal/server/node"
)

func (f *fixture) dial() *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.URL(0), "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	deadline, _ := f.ctx.Deadline()
	require.NoError(f.t, conn.SetDeadline(deadline))
	// A response of 1 MiB must stall if it is not read.
	require.NoError(f.t, conn.(*net.TCPConn).SetReadBuffer(128<<10))
	return conn.(*net.TCPConn)
}

// postAndHalfClose announces missingSize more bytes than it sends.
func (f *fixture) postAndHalfClose(protocol, path, body string, missingSize int) reply {
	conn := f.dial()
	fmt.Fprintf(conn, "POST %s %s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, protocol, len(body)+missingSize, body)
	require.NoError(f.t, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.EqualValues(f.t, len(content), response.ContentLength)
	return reply{response.StatusCode, response.Header, string(content)}
}

func TestHalfClosedWriterGetsItsOutcome(t *testing.T) {
	f := startFixture(t, 1, nil)
	for index, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
		const format = `{"client_id":%q,"base_seq":%d,"events":[{"id":%q,"type":"t","data":1}]}`
		committed := f.postAndHalfClose(protocol, eventsPath, fmt.Sprintf(format, protocol, index, "a"), 0)
		assert.JSONEq(t, fmt.Sprintf(`{"results":[{"id":"a","seq":%d,"duplicate":false}]}`, index+1), committed.body)
		conflicting := fmt.Sprintf(format, protocol, index, "b")
		f.requireError(f.postAndHalfClose(protocol, eventsPath, conflicting, 0), http.StatusConflict, wire.CodeServerAhead)
		for _, path := range []string{eventsPath, "/v1/stores/crew/import", backupwire.PagePath, backupwire.RestorePath, apiwire.AdminPrefix + "nodes"} {
			f.requireError(f.postAndHalfClose(protocol, path, "", 1), http.StatusBadRequest, wire.CodeInvalidRequest)
		}
	}
	waiting := f.postAndHalfClose("HTTP/1.1", eventsPath+"?wait_for_turn=true", `{"client_id":"c","base_seq":0,"events":[{"id":"a","type":"t","data":1}]}`, 0)
	assert.Contains(t, []int{http.StatusConflict, http.StatusServiceUnavailable}, waiting.status)
	assert.Len(t, f.readPages(apiwire.Query{}), 2)
}

// generateLargeEvents returns events of nearly 1 MiB that hardly compress.
func generateLargeEvents(eventCount int) []eventlog.Event {
	events, noise := generateEvents(eventCount), make([]byte, 760<<10)
	for index := range events {
		_, _ = rand.Read(noise)
		events[index].Data = []byte(`"` + base64.StdEncoding.EncodeToString(noise) + `"`)
	}
	return events
}

func TestCutResponseIsAnError(t *testing.T) {
	causes := map[string]func(*fixture){
		"deletion": func(f *fixture) {
			require.NoError(f.t, f.client.CallJSON(f.ctx, http.MethodPost, apiwire.AdminPrefix+"delete-store", map[string]string{"store_id": storeID}, nil))
		},
		"stop": func(f *fixture) { f.Stop(0) },
	}
	for _, protocol := range []string{"HTTP/1.0", "HTTP/1.0 TLS", "HTTP/1.1", "HTTP/2.0 TLS"} {
		for causeName, cutResponses := range causes {
			t.Run(protocol+" "+causeName, func(t *testing.T) {
				f, openBody := startProtocolFixture(t, protocol)
				require.NoError(t, f.importEvents(0, generateLargeEvents(3)))
				for _, resource := range []string{"blocks?until_seq=1", "stream?until_seq=1"} {
					_, err := io.Copy(io.Discard, openBody(resource))
					require.NoError(t, err, resource)
				}
				bodies := map[string]io.Reader{}
				for _, resource := range []string{"blocks", "stream?until=head", "stream?after_seq=3&until_seq=4"} {
					bodies[resource] = openBody(resource)
				}
				cutResponses(f)
				for resource, body := range bodies {
					_, err := io.Copy(io.Discard, body)
					assert.Error(t, err, resource)
				}
				require.NoError(t, f.ctx.Err())
			})
		}
	}
}

// startProtocolFixture returns a node, and a function that requests a resource of the store over protocol.
func startProtocolFixture(t *testing.T, protocol string) (f *fixture, openBody func(resource string) io.Reader) {
	protocol, hasTLS := strings.CutSuffix(protocol, " TLS")
	authority := certificatetest.NewAuthority(t)
	roots, err := certificates.LoadAuthorities(authority.Certificate)
	require.NoError(t, err)
	f = startFixture(t, 1, func(config *node.Config) {
		if files := authority.Issue("localhost"); hasTLS {
			config.TLS, err = certificates.NewServerConfig(files.Certificate, files.Key, config.Logger)
			require.NoError(t, err)
			config.TLS.NextProtos = []string{"h2"}
		}
	})
	secureURL, tlsConfig := strings.Replace(f.URL(0), "http", "https", 1), &tls.Config{RootCAs: roots, ServerName: "localhost"}
	secureClient := &http.Client{Transport: &http.Transport{
		TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}}
	if hasTLS {
		f.client = f.newClient(apiclient.Config{URLs: []string{secureURL}, HTTPClient: secureClient})
	}
	sendRequest := func(path string) (*http.Response, error) {
		if protocol == "HTTP/2.0" {
			return secureClient.Get(secureURL + path)
		}
		var conn net.Conn = f.dial()
		if hasTLS {
			conn = tls.Client(conn, tlsConfig)
		}
		fmt.Fprintf(conn, "GET %s %s\r\nHost: localhost\r\n\r\n", path, protocol)
		return http.ReadResponse(bufio.NewReader(conn), nil)
	}
	return f, func(resource string) io.Reader {
		response, err := sendRequest(apiclient.FormatStorePath(storeID, resource))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, protocol+" 200 OK", response.Proto+" "+response.Status)
		return response.Body
	}
}
