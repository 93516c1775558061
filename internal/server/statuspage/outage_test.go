package statuspage_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// waitUntil calls step until the JavaScript condition is true.
func (b browser) waitUntil(condition string, step func()) {
	b.t.Helper()
	for start := time.Now(); b.evaluate(condition) != "true"; time.Sleep(20 * time.Millisecond) {
		require.Less(b.t, time.Since(start), testcluster.Timeout, condition)
		step()
	}
}

func (b browser) assertOnScreen(id string) {
	b.t.Helper()
	assert.Equal(b.t, "true", b.evaluate(fmt.Sprintf(`((box) => box.height > 0 && box.left >= 0 && box.top >= 0 &&
		box.right <= document.documentElement.clientWidth && box.bottom <= innerHeight)(document.getElementById(%q).getBoundingClientRect())`, id)), "#%s is on the screen", id)
}

// newEventPusher returns a function that appends one event, whose type is storeID, through the first node.
func newEventPusher(t *testing.T, c *testcluster.Cluster) func(storeID string) {
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs()[:1], RetryTimeout: testcluster.Timeout})
	require.NoError(t, err)
	eventCount := 0
	return func(storeID string) {
		eventCount++
		_, err := client.Push(t.Context(), storeID, apiwire.Push{ClientID: "writer", Events: []eventlog.Event{
			{ID: fmt.Sprint(eventCount), Type: storeID, Data: []byte(`{"job_id":42}`), ConflictKeys: eventlog.Scope{}},
		}})
		require.NoError(t, err)
	}
}

func TestPageStaysUsableWhileNodesStop(t *testing.T) {
	t.Parallel()
	for _, width := range []int64{390, 1280} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			t.Parallel()
			page := startBrowser(t)
			c := testcluster.Start(t, testcluster.Options{IsInMemory: true})
			pushEvent := newEventPusher(t, c)
			page.perform(chromedp.EmulateViewport(width, 700), chromedp.Navigate(c.URL(0)))
			page.waitForText("health", "Healthy")

			c.Stop(2)
			page.waitForText("problems", "Node 3 does not answer")
			assert.NotContains(t, page.evaluate("problems.innerText"), "unavailable")
			page.waitForText("health", "Needs attention")
			page.assertOnScreen("health")
			page.waitUntil("document.querySelector('#busiest a') !== null", func() { pushEvent("depot/north-east") })
			page.evaluate("document.querySelector('#busiest a').click()")
			page.waitForText("events", "depot/north-east")
			page.assertOnScreen("store-title")
			page.assertOnScreen("replicas")
			assert.Equal(t, "1", page.evaluate("document.querySelector('#store-title bdi').getClientRects().length"), "line count of the heading")
			assert.Equal(t, "0", page.evaluate("[...document.querySelectorAll('html, .card')].filter((box) => box.scrollWidth > box.clientWidth).length"))
			page.saveScreenshot(fmt.Sprint("one-stopped-", width))

			c.Stop(1)
			page.perform(chromedp.Reload())
			page.waitForText("store-summary", "on nodes 1, 2, 3 · no leader")
			assert.Equal(t, "follower,unavailable,unavailable", page.evaluate("[...document.querySelectorAll('#replicas .badge')].map((badge) => badge.innerText)"))
			page.assertOnScreen("replicas")
			page.waitForText("health", "Stores unavailable")
			page.assertOnScreen("health")
			page.saveScreenshot(fmt.Sprint("two-stopped-", width))
		})
	}
}

func TestPausedEventsHideNoOutage(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{IsInMemory: true})
	newEventPusher(t, c)("crew")
	page.perform(chromedp.Navigate(c.URL(0) + "/ui/#store=crew"))
	page.waitForText("replicas", "leader")
	page.evaluate("document.getElementById('pause').click()")
	page.waitForText("pause", "Resume")
	c.Stop(2)
	c.Stop(1)
	page.waitUntil("[...document.querySelectorAll('#replicas .badge')].map((badge) => badge.innerText).join() === 'follower,unavailable,unavailable'", func() {})
	c.Stop(0)
	page.waitForText("replicas", "Unknown")
}

func TestPageShowsTheAgeAndOtherNodesWhenItsNodeHangsOrStops(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{IsInMemory: true})
	target, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	var isHanging atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		for isHanging.Load() && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	assertStale := func() {
		page.waitForText("stale", " s old. Try ")
		assert.Contains(t, page.evaluate("[...document.querySelectorAll('#stale a')]"), c.URL(1)+"/ui/")
		assert.NotRegexp(t, "Healthy|3 / 3|active", page.evaluate("document.body.innerText"))
		page.assertOnScreen("stale")
	}
	page.perform(chromedp.EmulateViewport(390, 700), chromedp.Navigate(proxy.URL))
	page.waitForText("figures", "3 / 3")
	page.waitForText("age", "Updated ")

	isHanging.Store(true)
	assertStale()
	isHanging.Store(false)
	page.waitForText("figures", "3 / 3")
	page.waitForText("nodes", "active")
	c.Stop(0)
	page.waitForText("health", "No connection")
	assertStale()
	page.saveScreenshot("own-stopped-390")
}

func TestFocusStaysOnALinkWhoseRowChangesAndMoves(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	pushEvent := newEventPusher(t, c)
	page.perform(chromedp.Navigate(c.URL(0)))
	waitForOrder := func(first, second string) {
		page.waitUntil(fmt.Sprintf("[...document.querySelectorAll('#busiest a')].map((link) => link.text).join() === '%s,%s'", first, second), func() {
			for _, storeID := range []string{first, first, first, first, second} {
				pushEvent(storeID)
			}
		})
	}
	waitForOrder("north", "south")
	page.evaluate("document.querySelector('#busiest a').focus()")
	waitForOrder("south", "north")
	assert.Equal(t, "north", page.evaluate("document.activeElement.text"))
	waitForOrder("north", "south")
	assert.Equal(t, "north", page.evaluate("document.activeElement.text"))
}

func TestPageOpensStoresWithUnusualIDs(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	pushEvent := newEventPusher(t, c)
	page.perform(chromedp.Navigate(c.URL(0)))
	page.waitForText("health", "Healthy")
	for _, storeID := range []string{"/", ".", "..", "-", "//", "a/../b", "a/", "%2F", " a+b ", "?a=1&b;#", "מחסן"} {
		pushEvent(storeID)
		page.evaluate(fmt.Sprintf("(document.getElementById('store-input').value = %q, document.getElementById('store-form').requestSubmit())", storeID))
		page.waitUntil(fmt.Sprintf("document.querySelector('#events td[data-title=Type]')?.textContent === %q", storeID), func() {})
		page.waitForText("store-summary", "head 1")
	}
}
