package main

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// maxStalenessDelay is the documented 4 s, and 0.5 s for the delivery.
const maxStalenessDelay = 4500 * time.Millisecond

// stalenessWatch is a stream on a node that a script is about to isolate.
type stalenessWatch struct {
	*actor
	isLive atomic.Bool
	stop   context.CancelFunc
}

// startStalenessWatch returns once the stream has caught up.
func (r *run) startStalenessWatch(ctx context.Context, urls []string) error {
	streamContext, stop := context.WithCancel(ctx)
	w := &stalenessWatch{actor: r.newActor(r.histories[0], &observer{Name: "signals"}), stop: stop}
	r.stalenessWatch, w.urls = w, urls
	request, err := http.NewRequestWithContext(streamContext, http.MethodGet, w.buildURL("stream?after_seq=0&signals=true&type=none"), nil)
	if err != nil {
		return err
	}
	go func() {
		for ; streamContext.Err() == nil; sleep(streamContext, 100*time.Millisecond) {
			w.readSignals(request)
		}
	}()
	return waitUntil(ctx, func() error {
		if !w.isLive.Load() {
			return errors.New("the stream has not caught up")
		}
		return nil
	})
}

func (w *stalenessWatch) readSignals(request *http.Request) {
	response, err := httpClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	defer w.isLive.Store(false)
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		switch strings.TrimPrefix(scanner.Text(), "event: ") {
		case "caught_up":
			w.isLive.Store(true)
		case "stale", "closed":
			w.isLive.Store(false)
		}
	}
}

// recordStaleness records how long the stream continues to claim that it is live.
func (w *stalenessWatch) recordStaleness(ctx context.Context) {
	defer w.stop()
	start := time.Now()
	for w.isLive.Load() && ctx.Err() == nil && time.Since(start) <= maxStalenessDelay {
		sleep(ctx, 10*time.Millisecond)
	}
	w.addRecord(record{Kind: kindStale, Start: start})
}
