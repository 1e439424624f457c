package guesttest

import (
	"maps"
	"slices"
	"strings"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/guest/internal/abi"
)

func (h *host) Top(prefix string, limit int32) abi.Page { return h.TopAfter(prefix, 0, limit) }

func (h *host) TopAfter(prefix string, skip, limit int32) abi.Page {
	return h.pageOrFail(query.Top(h.under(prefix), int(skip), int(limit)))
}

func (h *host) Near(prefix string, lat, lon, radius int64, limit int32) abi.Page {
	return h.pageOrFail(query.Near(h.under(prefix), query.Circle{Lat: lat, Lon: lon, Radius: radius}, int(limit)))
}

func (h *host) Rank(prefix, key string, leastFirst bool) int32 {
	e, exists := h.draft.keys[key]
	contender, err := query.NewContender(prefix, key, e, leastFirst)
	if err == nil && !exists {
		return 0
	}
	return h.placeOrFail(prefix, contender, err)
}

func (h *host) CountAhead(prefix, key string, count int64, leastFirst bool) int32 {
	contender, err := query.Newcomer(prefix, key, count, leastFirst)
	return h.placeOrFail(prefix, contender, err) - 1
}

func (h *host) placeOrFail(prefix string, contender query.Contender, err error) int32 {
	place := 0
	if err == nil {
		place, err = contender.Rank(h.under(prefix))
	}
	if err != nil {
		h.fail("%w", err)
	}
	return int32(place)
}

func (h *host) under(prefix string) query.Scan {
	return func(visit func([]byte, entry.Entry) bool) {
		for _, key := range slices.Sorted(maps.Keys(h.draft.keys)) {
			if strings.HasPrefix(key, prefix) && !visit([]byte(key), h.draft.keys[key]) {
				return
			}
		}
	}
}

func (h *host) pageOrFail(page []byte, err error) abi.Page {
	if err != nil {
		h.fail("%w", err)
	}
	return page
}
