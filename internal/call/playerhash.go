package call

import "hash/fnv"

// PlayerHashes is few enough for a table, and several times the players of a large cell.
const PlayerHashes = 1 << 16

// A PlayerHash stands for a player where a collision does no harm. Nodes exchange them.
type PlayerHash uint32

// HashPlayer gives a number below PlayerHashes.
func HashPlayer(id string) PlayerHash {
	h := fnv.New32a()
	_, _ = h.Write([]byte(id)) // never fails
	return PlayerHash(h.Sum32()>>16^h.Sum32()) % PlayerHashes
}
