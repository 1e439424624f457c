// Package season names the groups of the city's leaderboard. src/board.ts does the same.
package season

import (
	"fmt"
	"hash/fnv"
	"time"
)

// shards hold up to 170,000 players each, so 5 million together. Change their number only between seasons.
const shards = 32

// Shard is the group of the function board that has a player's points at some time. A season is a month.
func Shard(player string, now time.Time) string {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(player))
	return fmt.Sprintf("%s/%d", now.UTC().Format("2006-01"), hash.Sum32()%shards)
}
