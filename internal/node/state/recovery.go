package state

import "bytes"

// A group that has lost its majority is recovered as its next generation. That begins with one voter that holds a state, the heir,
// and with others that hold nothing. So no voter can make it up from the directory's entry, and only the heir can win its first election.

// heirSerials lie above those of all birth voters.
const heirSerials = 2 * revivedSerials

// RecoveryConfig has the generation begin on some voters' disks, of which the first is the heir's.
func (g Generation) RecoveryConfig(voters []VoterID) Config {
	config := g.FirstConfig(voters)
	config.Number++
	config.Voters[0].Serial = heirSerials + uint32(g)
	return config
}

// Heir gives the voter from whose state the config's generation begins, and false for any other config than a RecoveryConfig.
func (c *Config) Heir() (VoterID, bool) {
	if g := c.Generation(); len(c.Voters) > 0 && c.Number == g.Floor()+2 && c.Voters[0].Serial == heirSerials+uint32(g) {
		return c.Voters[0], true
	}
	return VoterID{}, false
}

// TakeAsSound has the header go by the keys as they are, without those that can't be read.
func (d *Draft) TakeAsSound() {
	d.Header.Checksum = Sum(d)
	var unreadable []Change
	d.Scan("", EndOfKeys, func(key, value []byte) bool {
		if !wellFormed(string(key), value) {
			unreadable = append(unreadable, Change{Key: string(key), Value: bytes.Clone(value)})
		}
		return true
	})
	for _, ch := range unreadable {
		d.change(Change{Key: ch.Key, Deleted: true}, ch.Value, true)
	}
}

// Recover makes the state the first of a RecoveryConfig, written under a ballot of that generation. Fed is as for Enter.
func (d *Draft) Recover(group Group, config Config, ballot Ballot, fed bool, now int64) {
	h, floor := &d.Header, config.Generation().Floor()
	d.goBack(group, floor, fed, now)
	h.Position = Position{Ballot: ballot, Seq: floor + 1}
	// An unsettled voter wakes by itself, and its owner syncs before it sends.
	h.Base, h.Config, h.Published, h.Former, h.Revocable = h.Position, config, floor+1, nil, false
}
