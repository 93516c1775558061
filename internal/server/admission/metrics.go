package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "lineal_admission_"

type metrics struct {
	waiters *prometheus.GaugeVec
	waits   *prometheus.HistogramVec
}

func newMetrics() *metrics {
	return &metrics{
		prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + "waiting_requests", Help: "Requests that wait for admission."}, []string{"class"}),
		prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "wait_seconds", Help: "Waits of the requests that were not admitted at once.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"class"}),
	}
}

func (m *metrics) startWait(class Class) (end func()) {
	start, waiters := time.Now(), m.waiters.WithLabelValues(string(class))
	waiters.Inc()
	return func() {
		waiters.Dec()
		m.waits.WithLabelValues(string(class)).Observe(time.Since(start).Seconds())
	}
}

// RegisterMetrics publishes the queues and the budget.
func (c *Controller) RegisterMetrics(registerer prometheus.Registerer) {
	for _, class := range []Class{ClassPush, ClassHandshake, ClassRecentPage, ClassCatchUp, ClassMaintenance} {
		c.metrics.waiters.WithLabelValues(string(class))
		c.metrics.waits.WithLabelValues(string(class))
	}
	if registerer == nil {
		return
	}
	registerer.MustRegister(c.metrics.waiters, c.metrics.waits, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: metricPrefix + "budget_cores", Help: "Processors that catch-up and maintenance may use."},
		func() float64 {
			defer c.background.unlock(c.background.lock())
			return c.background.capacity.(*budget).rate
		}))
}
