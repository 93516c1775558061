package gateway

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	socketPushDuration, httpPushDuration prometheus.Observer

	refusals         *prometheus.CounterVec
	flushDuration    prometheus.Histogram
	sentBytes        prometheus.Counter
	sentEnvelopes    prometheus.Counter
	lags             prometheus.Counter
	steeredDevices   prometheus.Counter
	handshakes       prometheus.Counter
	catchUps         prometheus.Gauge
	catchUpBytes     prometheus.Counter
	encodedEvents    *prometheus.CounterVec
	catchUpDuration  prometheus.Histogram
	roundTripSeconds prometheus.Histogram
}

func newMetrics(g *Gateway) *metrics {
	const prefix = "lineal_gateway_"
	factory := promauto.With(g.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newHistogram := func(name, help string, firstBucket float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucket, 2, 14)})
	}
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}

	addGauge("connections", "Connected devices and HTTP readers.", func() float64 { return float64(g.ConnectionCount() + g.countHTTPReaders()) })
	addGauge("http_readers", "Running HTTP reads of events.", func() float64 { return float64(g.countHTTPReaders()) })
	addGauge("max_connections", "The limit on connections.", func() float64 { return float64(g.config.MaxConnectionCount) })
	addGauge("feeds", "Stores that this node follows for its clients.", func() float64 { return float64(g.countFeeds()) })
	addGauge("queued_bytes", "Data that waits for slow connections.", func() float64 { return float64(g.queuedSize.Load()) })
	g.scheduler.RegisterMetrics(g.config.Registerer)
	g.admission.RegisterMetrics(g.config.Registerer)
	pushDurations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lineal_push_delivery_seconds", Buckets: prometheus.ExponentialBuckets(0.0005, math.Sqrt2, 36),
		Help: "Time from a push's arrival until this node sends its last event to the store's devices, or answers over HTTP. It includes admission and the rebase queue.",
	}, []string{"transport"})
	return &metrics{
		socketPushDuration: pushDurations.WithLabelValues("websocket"), httpPushDuration: pushDurations.WithLabelValues("http"),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "refusals_total", Help: "Connections and pushes that the gateway refused or ended, by reason.",
		}, []string{"reason"}),
		flushDuration:  newHistogram("flush_seconds", "Time to send one store's updates to its connections.", 10e-6),
		sentBytes:      newCounter("sent_bytes_total", "Data sent to devices."),
		sentEnvelopes:  newCounter("sent_envelopes_total", "WebSocket messages sent to devices."),
		lags:           newCounter("lags_total", "Times that a live connection fell back to its cursor."),
		steeredDevices: newCounter("steered_devices_total", "Requests to live devices to move to their store's leader or to a replica."),
		handshakes:     newCounter("tls_handshakes_total", "TLS handshakes with clients that passed admission."),
		catchUps:       factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "catch_ups", Help: "Connections that are catching up."}),
		catchUpBytes:   newCounter("catch_up_bytes_total", "Blocks sent to devices."),
		encodedEvents: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "catch_up_encoded_events_total",
			Help: "Events that this node has encoded into catch-up streams: aligned ones that nodes share, ones from the cursor of a long backlog, and recent ones outside the budget.",
		}, []string{"cause"}),
		catchUpDuration:  newHistogram("catch_up_seconds", "Time from the start of a catch-up to live delivery.", 0.05),
		roundTripSeconds: newHistogram("round_trip_seconds", "Round trips to devices, by heartbeat.", 0.001),
	}
}
