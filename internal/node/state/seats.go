package state

import "encoding/binary"

// A Seat is a player's from the write that runs the function's joined to the one that runs its left.
type Seat struct {
	Player      string
	MissedSince int64 // zero unless an owner has noted that she is away
}

// Seats lists them in order.
func Seats(keys Keys) (seats []Seat) {
	keys.Scan(seatKeys, after(seatKeys), func(key, value []byte) bool {
		seats = append(seats, Seat{string(key[len(seatKeys):]), int64(binary.BigEndian.Uint64(value))})
		return true
	})
	return seats
}

// NoteSeat changes a seat that exists. It takes the same room either way, so a full group can note an absence.
func (d *Draft) NoteSeat(s Seat) {
	if _, seated := d.Get(seatKeys + s.Player); seated {
		d.store(seatKeys+s.Player, []byte(bigEndian(uint64(s.MissedSince))))
	}
}

// SetSeated gives a player a seat, or takes it away.
func (d *Draft) SetSeated(player string, seated bool) {
	if _, was := d.Get(seatKeys + player); was == seated {
		return
	}
	stored, _ := d.Get(seatedKey)
	count, _ := binary.Uvarint(stored)
	if seated {
		d.store(seatKeys+player, make([]byte, 8))
		count++
	} else {
		d.remove(seatKeys + player)
		count--
	}
	if d.Header.Attended = count > 0; d.Header.Attended {
		d.set(seatedKey, binary.AppendUvarint(nil, count))
	} else {
		d.delete(seatedKey)
	}
}

// installSeat gives the player the whole of her grace.
func installSeat(d *Draft, _ *Archive, ch Change, _ int64) { d.SetSeated(ch.Key[len(seatKeys):], true) }

func isSeat(ch Change) bool { return ch.Key[:1] == seatKeys }
