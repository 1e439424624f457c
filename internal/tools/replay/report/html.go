package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Parse(pageSource))

// The size of a plot's drawing area.
const plotWidth, plotHeight, zeroGap = 900, 180, 20

type plot struct {
	Title  string
	Lines  []line
	Across []tick
	Up     []tick
}

type line struct{ Name, Points string }

type tick struct {
	At    float64
	Label string
}

// band marks the time of a fault.
type band struct {
	X, Width float64
	Label    string
}

// series is a value for each second.
type series struct {
	name  string
	value func(Row) float64
}

// WriteHTML writes a page that needs no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	missed := func(share float64) float64 { return 100 * (1 - share) }
	var causes []series
	var explained [][2]string
	for _, cause := range Causes {
		if r.All.Misses[cause] > 0 {
			causes = append(causes, series{string(cause), func(s Row) float64 { return float64(s.Misses[cause]) }})
			explained = append(explained, [2]string{string(cause), meanings[cause]})
		}
	}
	var bands []band
	for _, f := range r.Faults {
		label := fmt.Sprintf("%s %s, %.1f to %.1f s", f.Kind, strings.Join(f.Nodes, " "), f.From, f.Until)
		bands = append(bands, band{r.x(f.From), r.x(f.Until) - r.x(f.From), label})
	}
	var first []plot
	if r.Sweep != nil {
		first = append(first, r.Sweep.plot())
	}
	return page.Execute(w, map[string]any{
		"Title": r.title(), "Setting": r.setting(), "Headline": r.headline(), "Verdict": r.verdict(),
		"Passed": r.Passed, "Check": r.Check, "Tables": r.tables(), "Facts": r.facts(), "Bands": bands, "Causes": explained,
		"Plots": append(first,
			r.plot("Calls missed, %", 0.01, 100,
				series{"missed", func(s Row) float64 { return missed(s.OnTime) }},
				series{"not answered", func(s Row) float64 { return missed(s.Answered) }},
				series{"missed by an all-knowing placement", func(s Row) float64 { return missed(s.Ceiling) }}),
			r.plot("Latency at the player, ms", 10, 10_000,
				series{"p50", func(s Row) float64 { return float64(s.AtPlayer.P50) }},
				series{"p99", func(s Row) float64 { return float64(s.AtPlayer.P99) }},
				series{"p99.9", func(s Row) float64 { return float64(s.AtPlayer.P999) }},
				series{"deadline", func(Row) float64 { return float64(MillisOf(Deadline)) }}),
			r.plot("Misses a second, by cause", 1, max(10, r.Run.Rate), causes...),
		),
	})
}

func (r *Report) x(seconds float64) float64 {
	return math.Round(plotWidth * min(seconds/r.Run.Seconds, 1))
}

// plot draws series second by second on a logarithmic scale, with a line of its own for zero. The scale spans low to high at least.
func (r *Report) plot(title string, low, high float64, all ...series) plot {
	low, high = r.widen(low, high, all)
	y := func(v float64) float64 {
		if v <= 0 {
			return plotHeight
		}
		return math.Round((plotHeight - zeroGap) * math.Log(high/min(v, high)) / math.Log(high/low))
	}
	p := plot{Title: title, Up: []tick{{y(0), "0"}}}
	for v := low; v <= high*1.001; v *= 10 {
		p.Up = append(p.Up, tick{y(v), fmt.Sprintf("%.6g", v)})
	}
	for t := 0.0; t <= r.Run.Seconds; t += math.Ceil(r.Run.Seconds / 10) {
		p.Across = append(p.Across, tick{r.x(t), fmt.Sprintf("%g s", t)})
	}
	for _, s := range all {
		var points strings.Builder
		for i, second := range r.Seconds {
			if second.Calls > 0 {
				fmt.Fprintf(&points, "%g,%g ", r.x(float64(i)+0.5), y(s.value(second)))
			}
		}
		p.Lines = append(p.Lines, line{s.name, points.String()})
	}
	return p
}

// widen adds powers of ten to a scale until it holds every value but zero, and the endless latency of a call with no answer.
func (r *Report) widen(low, high float64, all []series) (float64, float64) {
	for _, s := range all {
		for _, second := range r.Seconds {
			if v := s.value(second); second.Calls > 0 && v > 0 && !math.IsInf(v, 1) {
				low = min(low, math.Pow(10, math.Floor(math.Log10(v))))
				if v > high {
					high = math.Pow(10, math.Ceil(math.Log10(v)))
				}
			}
		}
	}
	return low, high
}
