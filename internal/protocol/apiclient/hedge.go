package apiclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	// A request is repeated after hedgeDelayFactor times Client.GetResponseDelay, and then at doubling intervals.
	hedgeDelayFactor = 4
	minHedgeDelay    = 200 * time.Millisecond
	maxHedgeCount    = 6
	// With one silent node of three, 7 copies all reach it once in 2,187 times, which many followers soon meet. For 28, that is 4e-14.
	extendedCopyCount = 28
	// Concurrent copies of a larger body would starve each other on a slow link.
	maxHedgedBodySize = 8 << 10
)

// HedgePolicy selects the attempts that send concurrent copies of a late request.
type HedgePolicy int

const (
	// HedgeAfterSilence hedges the attempts that follow a silent one.
	HedgeAfterSilence HedgePolicy = iota
	// HedgeAlways also hedges the first attempt.
	HedgeAlways
	// HedgeNever sends as many copies, but each after the SilenceTimeout of the previous one.
	HedgeNever
	// HedgeExtended is HedgeAfterSilence that gives up only after extendedCopyCount silent copies.
	HedgeExtended
)

func (p HedgePolicy) shouldHedge(silentCount int) bool {
	return p == HedgeAlways || p != HedgeNever && silentCount > 0
}

// getMinCopyCount returns the number of consecutive silent copies before which an operation on one URL does not time out.
func (p HedgePolicy) getMinCopyCount() int {
	if p == HedgeExtended {
		return extendedCopyCount
	}
	return maxHedgeCount + 1
}

// decayingMaximum is not an average, because a node answers at once from its own replicas, however slow its links are.
type decayingMaximum struct{ nanoseconds atomic.Int64 }

func (m *decayingMaximum) addSample(sample time.Duration) {
	for {
		if previous := m.nanoseconds.Load(); m.nanoseconds.CompareAndSwap(previous, max(int64(sample), previous-previous/8)) {
			return
		}
	}
}

// GetResponseDelay returns about the longest of the recent waits for a response. A silent node does not count.
func (c *Client) GetResponseDelay() time.Duration {
	return time.Duration(c.responseDelay.nanoseconds.Load())
}

// sendHedged is like send, but repeats a request whose response is late without abandoning it, and
// returns the first response. A client cannot avoid a silent node behind a load balancer otherwise.
func (c *Client) sendHedged(ctx context.Context, first *attempt, request call) (*http.Response, error) {
	type answer struct {
		index    int
		baseURL  string
		response *http.Response
		err      error
	}
	answers, isDone := make(chan answer), make(chan struct{})
	var cancels []context.CancelFunc
	startRequest := func() {
		current, index := *first, len(cancels)
		current.baseURL = c.config.URLs[(slices.Index(c.config.URLs, first.baseURL)+index)%len(c.config.URLs)]
		ctx, cancel := context.WithCancel(ctx)
		cancels = append(cancels, cancel)
		go func() {
			response, err := current.sendOnce(ctx, request)
			select {
			case answers <- answer{index, current.baseURL, response, err}:
			case <-isDone:
				if err == nil {
					response.Body.Close()
				}
			}
		}()
	}
	defer func() {
		close(isDone)
		for _, cancel := range cancels {
			cancel()
		}
	}()

	startRequest()
	interval := max(minHedgeDelay, hedgeDelayFactor*c.GetResponseDelay())
	timer := time.NewTimer(interval)
	defer timer.Stop()
	var firstFailureTime time.Time
	for failureCount := 0; ; {
		select {
		case <-timer.C:
			if len(cancels) <= maxHedgeCount {
				startRequest()
				interval *= 2
				timer.Reset(interval)
			}
		case received := <-answers:
			if received.err == nil {
				c.PreferURL(received.baseURL)
				received.response.Body = cancellingBody{received.response.Body, cancels[received.index]}
				cancels[received.index] = func() {}
				return received.response, nil
			}
			refusal, isResponse := errors.AsType[*apiwire.Error](received.err)
			_, isSilent := errors.AsType[silenceError](received.err)
			if failureCount++; failureCount == 1 {
				firstFailureTime = time.Now()
			}
			// Waiting for the silence of the repetitions too would exceed Config.RetryTimeout.
			if failureCount == len(cancels) || isSilent || isResponse && !refusal.IsTemporary() {
				first.failureDuration, first.copyCount = time.Since(firstFailureTime), len(cancels)
				return nil, received.err
			}
		}
	}
}

// probeAddress fails only if no node at the address answers. Otherwise another attempt may reach one that does.
func (a *attempt) probeAddress(ctx context.Context) error {
	response, err := a.sendHedged(ctx, a, call{method: http.MethodGet, path: "/healthz"})
	if err == nil {
		response.Body.Close()
	} else if _, isResponse := errors.AsType[*apiwire.Error](err); !isResponse {
		a.copyCount = 0 // These were copies of the probe.
		return err
	}
	a.isProbeAnswered = true
	return nil
}

// cancellingBody ends the context of its request when it is closed.
type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
