package replay

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"

	"tagalong/internal/service"
)

// scrape fills in the counts that only a node's metrics have. They stay nil if the node doesn't say.
func (r *run) scrape(ctx context.Context, node int, s *service.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.cluster.Nodes[node].URL+"/metrics", nil)
	if err != nil {
		return
	}
	req.Header.Set("Authorization", "Bearer "+r.cluster.Token)
	resp, err := r.cluster.Transport().RoundTrip(req)
	if err != nil {
		return
	}
	defer func() { _ = resp.Body.Close() }()
	s.Messages, s.MovesByReason, s.ReconfigurationsByReason = map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	formats := map[string]map[string]uint64{
		"tagalong_peer_messages_total{kind=%q} %g":     s.Messages,
		"tagalong_moves_by_reason_total{reason=%q} %g": s.MovesByReason,
		"tagalong_reseats_total{reason=%q} %g":         s.ReconfigurationsByReason,
	}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		for format, counts := range formats {
			if name, _, _ := strings.Cut(format, "{"); !bytes.HasPrefix(lines.Bytes(), []byte(name)) {
				continue
			}
			var label string
			var count float64
			if _, err := fmt.Sscanf(lines.Text(), format, &label, &count); err == nil {
				counts[label] = uint64(count)
			}
		}
	}
}

// addGrowth adds to a sum what each count has gained since a scrape, unless that one failed.
func addGrowth(sum map[string]int64, before, now map[string]uint64) {
	for label, count := range now {
		if before != nil && count > before[label] {
			sum[label] += int64(count - before[label])
		}
	}
}
