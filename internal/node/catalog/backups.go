package catalog

import (
	"strconv"

	"tagalong/internal/service"
)

func (k *Catalog) addKeepCounts(e entry) {
	if e.Name == settingNames+service.KeepCountsUntil {
		k.countsKeptUntil = k.Now() + service.CountsKeptFor
	}
}

// KeepsCounts reports whether a backup or a restore may be under way, so that no group may forget a message count.
func (k *Catalog) KeepsCounts() bool {
	until, _ := strconv.ParseInt(string(k.settings[service.KeepCountsUntil]), 10, 64)
	return k.Now() < k.countsKeptUntil || k.Time.Now().UnixMilli() < until
}
