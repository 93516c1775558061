package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testbrowser"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestEventSourceSurvivesUnavailability(t *testing.T) {
	f := startFixture(t, 3, nil)
	tab, events := testbrowser.Start(t), generateEvents(2)
	waitUntilTrue := func(expression string) {
		f.WaitUntil(func(context.Context) error {
			isTrue, err := chromedp.Run(tab, chromedp.Evaluate[bool](expression))
			if err == nil && !isTrue {
				err = fmt.Errorf("%s is false", expression)
			}
			return err
		})
	}
	require.NoError(t, f.pushEvents(events[:1]))
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(f.URL(0)+"/healthz")))
	f.Isolate(0)
	waitUntilTrue(`!!(window.readers = ["", "&until_seq=2"].map((bound) => {
		const reader = { source: new EventSource("/v1/stores/crew/stream?signals=true" + bound), seqs: [] };
		reader.source.onmessage = (message) => reader.seqs.push(JSON.parse(message.data).seq);
		reader.source.addEventListener("closed", (message) => (reader.code = JSON.parse(message.data).error.code));
		return reader;
	}))`)
	waitUntilTrue(`readers.every((reader) => reader.code === "unavailable")`)

	const boundedPath = "/v1/stores/crew/stream?until=head"
	f.requireError(f.send(http.MethodGet, boundedPath, ""), http.StatusServiceUnavailable, wire.CodeUnavailable)
	refused := f.open(http.MethodGet, boundedPath, "", "Accept", apiwire.StreamContentType)
	defer refused.Body.Close()
	_, err := io.ReadAll(refused.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a refused range must not look empty")

	f.Heal()
	require.NoError(t, f.pushEvents(events[1:]))
	waitUntilTrue(`readers.every((reader) => reader.seqs.join() === "1,2") && readers[1].source.readyState === EventSource.CLOSED`)
}
