package overload

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/tools/sim/stage"
)

// BenchmarkBadWeather has no outage, so every verdict is false. All its calls are strict: in the game half are answered nearer.
func BenchmarkBadWeather(b *testing.B) {
	for _, weather := range []struct {
		name  string
		begin func(*stage.Loaded)
	}{
		{"calm", func(l *stage.Loaded) { l.LosePackets(0) }},
		{"loss=0.1%", func(l *stage.Loaded) { l.LosePackets(0.001) }},
		{"loss=1%", func(l *stage.Loaded) { l.LosePackets(0.01) }},
		{"loss=3%", func(l *stage.Loaded) { l.LosePackets(0.03) }},
		{"collector", func(l *stage.Loaded) { l.Stall(2*time.Second, ms, 8*ms) }},
		{"starved", func(l *stage.Loaded) { l.Stall(time.Second, 2*ms, 40*ms) }},
		{"rare-stalls", func(l *stage.Loaded) { l.Stall(20*time.Second, 15*ms, 60*ms) }},
	} {
		for _, name := range []string{"far-12", "far-12-dense-2ms"} {
			for _, perSecond := range []float64{60, 300} {
				b.Run(fmt.Sprintf("%s/%s/%.0f", weather.name, name, perSecond), func(b *testing.B) {
					l := stage.NewLoaded(name, 1)
					l.Must(b, func() {
						weather.begin(l)
						l.Play(perSecond, 20*time.Second).Report(b)
					})
				})
			}
		}
	}
}

func BenchmarkBlindness(b *testing.B) {
	for _, name := range []string{"far-12", "far-12-dense-2ms"} {
		for _, perSecond := range []float64{20, 150, 500} {
			b.Run(fmt.Sprintf("%s/%.0f", name, perSecond), func(b *testing.B) {
				l := stage.NewLoaded(name, 1)
				l.Must(b, func() {
					took := l.Outages(perSecond, 4)
					b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
					b.ReportMetric(took[len(took)-1].Seconds()*1000, "most-ms")
				})
			})
		}
	}
}
