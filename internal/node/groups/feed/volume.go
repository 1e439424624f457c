package feed

import (
	"slices"
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A volume is a group that holds a stretch of a shard's log, in chunks: excerpts, packed, each under the position at which it ends.
// Its name picks its regionals, so a long log is spread over all of them, and no group is too large to repair.
//
// A volume that has been emptied is used again, since each name that is deleted would stay in the directory.
// That is safe beside the calls of a shard's former owner. Positions only rise, so whatever a volume holds under one is that part of the log.

// VolumeFunction names the volumes' function.
const VolumeFunction = "$feed-volume"

const (
	storeMethod = "store" // takes chunks
	emptyMethod = "empty" // takes a stretch, drops some of the chunks that end by its end, and gives a byte if more remain
	// readMethod takes a wish.

	chunkKeys = "c"
)

// volume is a shard's note of one. It has the batches from the end of the volume before it.
type volume struct {
	Number  uint32
	To      uint64
	Bytes   uint64
	Dropped bool // and yet to be emptied
}

func (v *volume) Code(c *wire.Coder) {
	wire.Uint(c, &v.Number)
	wire.Uint(c, &v.To)
	wire.Uint(c, &v.Bytes)
	wire.Flags(c, &v.Dropped)
}

func (v *volume) group(shard state.Group) state.Group {
	return state.Group(VolumeFunction + "/" + shard.Public().Name + "/" + strconv.Itoa(int(v.Number)))
}

// chain is a shard's volumes, oldest first.
type chain []volume

func (ch *chain) Code(c *wire.Coder) {
	wire.Each(c, (*[]volume)(ch), func(c *wire.Coder, v *volume) { v.Code(c) })
}

func (s *shard) chain() (ch chain) {
	if stored, ok := s.keys.Get(chainKey); ok {
		wire.MustDecode(stored, &ch)
	}
	return ch
}

// holding gives the first volume that has batches beyond a position, or zero.
func (ch chain) holding(position uint64) volume {
	if i := slices.IndexFunc(ch, func(v volume) bool { return !v.Dropped && v.Bytes > 0 && v.To > position }); i >= 0 {
		return ch[i]
	}
	return volume{}
}

// unused is the lowest number that the chain lacks.
func (ch chain) unused() uint32 {
	used := make([]bool, len(ch)+1)
	for _, v := range ch {
		if int(v.Number) < len(used) {
			used[v.Number] = true
		}
	}
	return uint32(slices.Index(used, false))
}

// stretch is the positions from one up to another.
type stretch struct{ From, To uint64 }

func (s *stretch) Code(c *wire.Coder) {
	wire.Uint(c, &s.From)
	wire.Uint(c, &s.To)
}

type chunk struct {
	End    uint64
	Packed []byte
}

type chunks []chunk

func (cs *chunks) Code(c *wire.Coder) {
	wire.Each(c, (*[]chunk)(cs), func(c *wire.Coder, k *chunk) {
		wire.Uint(c, &k.End)
		wire.Bytes(c, &k.Packed)
	})
}

// RunVolume runs a volume's method.
func RunVolume(inv *function.Invocation) (outcome function.Outcome) {
	var stored chunks
	var s stretch
	var w wish
	switch {
	case inv.Method == storeMethod && wire.Decode(inv.Argument, &stored) == nil:
		for _, k := range stored {
			outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Put, Key: positionKey(chunkKeys, k.End), Value: k.Packed})
		}
	case inv.Method == emptyMethod && wire.Decode(inv.Argument, &s) == nil:
		outcome = emptyVolume(inv.State, s.To)
	case inv.Method == readMethod && wire.Decode(inv.Argument, &w) == nil:
		outcome.Result = wire.Encode(readVolume(inv.State, w))
	default:
		outcome.Err = call.Errorf(call.BadRequest, "a feed's volume can't run %q on that argument", inv.Method)
	}
	return outcome
}

func emptyVolume(keys function.State, through uint64) (outcome function.Outcome) {
	bytes := 0
	scanPositions(keys, chunkKeys, 0, func(end uint64, packed []byte) bool {
		switch {
		case end > through:
			return false
		case bytes >= stepBytes:
			outcome.Result = []byte{1}
			return false
		}
		bytes += len(packed)
		outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Delete, Key: positionKey(chunkKeys, end)})
		return true
	})
	return outcome
}

// readVolume gives nothing from beyond the stretch, since the volume may have been used again since the shard named it.
func readVolume(keys function.State, w wish) *excerpt {
	x, s := w.excerpt(), w.stretch
	scanPositions(keys, chunkKeys, s.From+1, func(end uint64, packed []byte) bool {
		var stored excerpt
		if plain, sound := new(packer).unpack(packed); !sound || wire.Decode(plain, &stored) != nil {
			return true // and the next chunk shows the gap
		}
		stored.visit(func(position uint64, batch []byte) bool {
			return position < s.From || position < s.To && x.take(position, batch)
		})
		return (x.bytes == 0 || x.Next == end && !x.full()) && end < s.To
	})
	x.end(s.To)
	x.More = true // the shard has the newest
	return x
}
