package schema

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
)

// formatTiming gives the value of Server-Timing, in milliseconds, or "" for a call that wasn't timed.
func formatTiming(t *call.Timing) string {
	if *t == (call.Timing{}) {
		return ""
	}
	out := make([]byte, 0, 128)
	for i, part := range t.Parts() {
		if i > 0 {
			out = append(out, ", "...)
		}
		out = append(append(out, call.TimingParts[i]...), ";dur="...)
		out = strconv.AppendFloat(out, float64(part.Microseconds())/1000, 'f', -1, 64)
	}
	return string(out)
}

// parseTiming undoes formatTiming, and skips the metrics that a proxy has added.
func parseTiming(values []string) (t call.Timing) {
	for metric := range strings.SplitSeq(strings.Join(values, ","), ",") {
		name, ms, _ := strings.Cut(strings.TrimSpace(metric), ";dur=")
		if i := slices.Index(call.TimingParts[:], name); i >= 0 {
			*t.Parts()[i], _ = time.ParseDuration(ms + "ms")
		}
	}
	return t
}
