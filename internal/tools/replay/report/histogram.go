package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
)

// Millis is a time in milliseconds. It is infinite, and null in JSON, for a percentile that falls among calls never answered.
type Millis float64

// MillisOf converts a duration.
func MillisOf(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// MarshalJSON rounds to microseconds.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*1000) / 1000)
}

// bucketGrowth makes each bucket 1% wider than the last.
const bucketGrowth = 0.01

// Histogram counts durations. Unlike percentiles, the histograms of several generators add up.
type Histogram struct {
	Buckets buckets       `json:"buckets"`
	Count   int64         `json:"count"`
	Sum     time.Duration `json:"sum_ns"`
	Max     time.Duration `json:"max_ns"`
}

// buckets are counts by index. In JSON, -N stands for N that are zero.
type buckets []int64

func (b *buckets) add(bucket int, count int64) {
	if missing := bucket + 1 - len(*b); missing > 0 {
		*b = append(*b, make(buckets, missing)...)
	}
	(*b)[bucket] += count
}

func (b buckets) MarshalJSON() ([]byte, error) {
	runs := []int64{}
	for _, count := range b {
		switch end := len(runs) - 1; {
		case count > 0:
			runs = append(runs, count)
		case end >= 0 && runs[end] < 0:
			runs[end]--
		default:
			runs = append(runs, -1)
		}
	}
	return json.Marshal(runs)
}

func (b *buckets) UnmarshalJSON(data []byte) error {
	var runs []int64
	err := json.Unmarshal(data, &runs)
	for _, run := range runs {
		switch {
		case run >= 0:
			*b = append(*b, run)
		case run < -math.MaxUint16 || len(*b) > math.MaxUint16:
			return errors.New("a histogram has too many buckets")
		default:
			*b = append(*b, make(buckets, -run)...)
		}
	}
	return err
}

// Add counts a duration.
func (h *Histogram) Add(d time.Duration) {
	d = max(d, 0)
	h.fill(bucketOf(d), 1)
	h.Sum, h.Max = h.Sum+d, max(h.Max, d)
}

func bucketOf(d time.Duration) int {
	return int(math.Ceil(math.Log1p(float64(d)/float64(time.Microsecond)) / bucketGrowth))
}

// over counts the durations that are longer than one, but for those within 1% of it.
func (h *Histogram) over(d time.Duration) (count int64) {
	for _, n := range h.Buckets[min(bucketOf(d)+1, len(h.Buckets)):] {
		count += n
	}
	return count
}

func (h *Histogram) fill(bucket int, count int64) {
	h.Buckets.add(bucket, count)
	h.Count += count
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.Buckets {
		h.fill(bucket, count)
	}
	h.Sum, h.Max = h.Sum+other.Sum, max(h.Max, other.Max)
}

// Spread sums up a Histogram. Percentiles are rounded up, by 1% at most.
type Spread struct {
	Count int64  `json:"count"`
	Mean  Millis `json:"mean_ms"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p99_9_ms"`
	Max   Millis `json:"max_ms"`
}

// Spread gives percentiles among total events, of which those not counted never ended. Mean and Max leave those out.
func (h *Histogram) Spread(total int64) Spread {
	percentile := func(share float64) Millis {
		left := int64(math.Ceil(share * float64(total)))
		for bucket, count := range h.Buckets {
			if left -= count; left <= 0 {
				return min(Millis(math.Expm1(float64(bucket)*bucketGrowth)/1000), MillisOf(h.Max))
			}
		}
		if total == 0 {
			return 0
		}
		return Millis(math.Inf(1))
	}
	mean := MillisOf(h.Sum) / Millis(max(h.Count, 1))
	return Spread{total, mean, percentile(0.5), percentile(0.99), percentile(0.999), MillisOf(h.Max)}
}
