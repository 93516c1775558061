package statuspage_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testbrowser"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

const (
	markup  = `<img src=x onerror="window.wasInjected=1">`
	storeID = "crew/#?%&" + markup
)

var screenshotDirectory = flag.String("screenshots", "", "directory for PNG files of the page with stopped nodes")

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser { return browser{t, testbrowser.Start(t)} }

func (b browser) perform(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) evaluate(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return result
}

// waitForText waits until the element with the given ID is visible and contains expected.
func (b browser) waitForText(id, expected string) {
	b.t.Helper()
	var actual string
	for start := time.Now(); !strings.Contains(actual, expected); time.Sleep(20 * time.Millisecond) {
		require.Less(b.t, time.Since(start), testcluster.Timeout, "#%s has the text %q, expected %q", id, actual, expected)
		actual = b.evaluate(fmt.Sprintf("((element) => element?.checkVisibility() ? element.innerText : '')(document.getElementById(%q))", id))
	}
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		b.evaluate("scrollTo(0, 0)")
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
	}
}

func (b browser) signIn(token string) {
	b.t.Helper()
	b.perform(chromedp.WaitVisible(chromedp.CSS("#token")), chromedp.SetValue(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button")))
}

func TestPageWithoutAuthenticationNeedsNoToken(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	page.perform(chromedp.Navigate(c.URL(0)))
	page.waitForText("health", "Healthy")
	page.perform(chromedp.SendKeys(chromedp.CSS("#store-input"), "unused\r"))
	page.waitForText("events", "The store has no events")
	c.Stop(0)
	page.waitForText("health", "No connection")
	c.Restart(0)
	page.waitForText("health", "Healthy")
}

func TestPageShowsAClusterAndKeepsMarkupAsText(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	authConfig := auth.Config{Secret: bytes.Repeat([]byte("s"), auth.MinSecretSize)}
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 64, IsInMemory: true, Configure: func(config *node.Config) { config.Auth = authConfig }})
	mintToken := func(permissions auth.Permissions) string {
		token, err := auth.Mint(authConfig, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		return token
	}
	adminToken := mintToken(auth.AllPermissions())
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs(), GetToken: func(context.Context) (string, error) { return adminToken, nil }})
	require.NoError(t, err)
	pushEvent := func(eventID, data string) {
		_, err := client.Push(t.Context(), storeID, apiwire.Push{ClientID: "writer" + markup, Events: []eventlog.Event{
			{ID: eventID, Type: "type" + markup, Data: []byte(data), ConflictKeys: eventlog.Scope{}},
		}})
		require.NoError(t, err)
	}
	payload, err := json.Marshal("</code><script>window.wasInjected=1</script>")
	require.NoError(t, err)
	pushEvent("first", string(payload))

	// Clients that ask for a turn and never use it keep the store busy and its queue filled.
	ctx, cancel := context.WithCancel(t.Context())
	var contender sync.WaitGroup
	stopContender := func() {
		cancel()
		contender.Wait()
	}
	defer stopContender()
	contender.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = client.Push(ctx, storeID, apiwire.Push{ClientID: fmt.Sprint("contender", markup, index), WaitForTurn: true, Events: []eventlog.Event{{ID: "stale", Type: "t", Data: []byte("1")}}})
			time.Sleep(100 * time.Millisecond)
		}
	})

	page.perform(chromedp.Navigate(c.URL(0)))
	page.signIn(mintToken(auth.Permissions{Rules: []auth.Rule{{Right: auth.Write, StorePrefix: new("")}}}))
	page.waitForText("failure", "The token was refused")
	assert.Equal(t, "0", page.evaluate("document.querySelectorAll('td').length"))
	page.signIn(adminToken)
	page.waitForText("health", "Healthy")
	page.waitForText("nodes", c.Node(2).URL())
	page.waitForText("busiest", storeID)
	page.evaluate("document.querySelector('#busiest a').click()")
	page.waitForText("store-title", storeID)
	page.waitForText("queue", "contender"+markup)
	page.waitForText("events", "</code><script>window.wasInjected=1</script>")
	page.waitForText("events", "writer"+markup+"\ttype"+markup)

	c.Stop(2)
	page.waitForText("problems", "Node 3 does not answer")
	page.waitForText("figures", "Partitions at risk\n64")
	page.waitForText("queue", "contender")
	page.saveScreenshot("markup")
	assert.Equal(t, "undefined 0", page.evaluate("`${window.wasInjected} ${document.querySelectorAll('main img, main script').length}`"))
	stopContender()
	pushEvent("second", `{"big":12345678901234567890123}`)
	page.waitForText("events", "12345678901234567890123")
	assert.Equal(t, "2,1", page.evaluate("[...document.querySelectorAll('#events td:first-child')].map((cell) => cell.innerText)"))
	for url := range strings.FieldsSeq(page.evaluate("[location.href, ...performance.getEntriesByType('resource').map((entry) => entry.name)].join(' ')")) {
		assert.True(t, strings.HasPrefix(url, c.URL(0)+"/"), url)
		assert.NotContains(t, url, adminToken)
	}

	page.perform(chromedp.Reload())
	page.waitForText("events", "12345678901234567890123")
	require.NoError(t, c.Node(0).Backend.DeleteStore(t.Context(), storeID))
	page.waitForText("store-summary", "This store was deleted")
	page.perform(chromedp.Click(chromedp.CSS("#sign-out")))
	page.waitForText("sign-in", "Sign in")
	assert.Equal(t, "0", page.evaluate("sessionStorage.length"))
}
