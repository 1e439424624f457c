package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// waits tell an operator what a slow node lacks.
type waits struct {
	all                          *prometheus.HistogramVec
	late, turn, sync, lane, park prometheus.Observer
}

func newWaits() waits {
	all := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tagalong_wait_seconds", Help: "How late turns started, how long they ran, how long the disk took to sync, how long lanes' own turns ran, and how long the node waited for one.",
		Buckets: []float64{.00025, .0005, .001, .002, .004, .008, .016, .05, .25},
	}, []string{"for"})
	return waits{all, all.WithLabelValues("start"), all.WithLabelValues("turn"), all.WithLabelValues("sync"), all.WithLabelValues("lane"), all.WithLabelValues("park")}
}

func (w waits) turned(late, took time.Duration) {
	w.late.Observe(late.Seconds())
	w.turn.Observe(took.Seconds())
}

func (w waits) synced(took time.Duration) { w.sync.Observe(took.Seconds()) }
