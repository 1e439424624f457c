package state

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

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

// Recover makes the state the first of a RecoveryConfig, written under a ballot of that generation.
func (d *Draft) Recover(config Config, ballot Ballot, now int64) {
	h, floor, survived := &d.Header, config.Generation().Floor(), LineageOf(&d.Header, d)
	d.CutStreams("the group has since been recovered")
	if h.Position.Seq = floor; !mutant.On("a recovery keeps every session") {
		d.Descend(survived)
	}
	if h.Level == call.Causal { // as after an import, since the sites' sheets may rest on writes that are gone
		d.Cause.Method = ImportMethod
		d.BeginEra(now)
	}
	h.Position = Position{Ballot: ballot, Seq: floor + 1}
	// An unsettled voter wakes by itself, and its owner syncs before it sends.
	h.Base, h.Config, h.Published, h.Former, h.Revocable = h.Position, config, floor+1, nil, false
	// The group may have gone on counting without this replica, but never as fast as the clock.
	if !mutant.On("a recovered group counts on from its replica") {
		h.Epoch, h.Version = max(h.Epoch, uint64(max(now, 0)))+1, max(h.Version, versionAt(now))+1
	}
	if !mutant.On("a recovery is hidden from the feed") { // which may have writes that the state lacks, and gets a copy
		h.Backlog.Whole, h.Backlog.Lost = false, h.Backlog.Whole || h.Backlog.Lost
		d.SetCopyFrom("")
	}
}
