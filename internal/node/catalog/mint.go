package catalog

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// The key that signs minted names is made when first needed, and never changes. No backup has it.
const (
	mintKeySetting = "mint-key"
	mintKeyBytes   = 32
)

// Mints reports whether the cluster may have minted a name, as far as this copy knows.
func (k *Catalog) Mints() bool { return len(k.settings[mintKeySetting]) > 0 }

// NeedMintKey tells done, perhaps at once, that the copy has the key or can't get it.
func (k *Catalog) NeedMintKey(done func(*call.Error)) {
	if k.Mints() {
		done(nil)
		return
	}
	k.awaitingKey = append(k.awaitingKey, done)
	k.seekMintKey()
}

func (k *Catalog) seekMintKey() {
	if k.seekingKey {
		return
	}
	k.seekingKey = true
	var key []byte
	for len(key) < mintKeyBytes {
		key = binary.LittleEndian.AppendUint64(key, k.Rand.Uint64())
	}
	k.SwapSetting(mintKeySetting, nil, key, func(*call.Error) {
		awaiting := k.awaitingKey
		k.seekingKey, k.awaitingKey = false, nil
		for _, done := range awaiting {
			done(k.lacksMintKey())
		}
	})
}

func (k *Catalog) lacksMintKey() *call.Error {
	if k.Mints() {
		return nil
	}
	return call.Errorf(call.NoQuorum, "%s has yet to get the key for minted names from the root", k.self.Name)
}

// Mint gives a name whose group will be born on the voters, at its function's level. The copy must have the key and the function.
func (k *Catalog) Mint(function, prefix string, voters []state.VoterID) state.Group {
	b := minted.Birth{Nonce: k.Rand.Uint64(), Level: k.Current(function).Manifest.Level, Voters: voters, Catalog: k.Links.CatalogVersion, At: k.Time.Now().Unix()}
	if span := k.Current(function).Manifest.Lifespan; span != 0 {
		b.Ends = k.Time.Now().Add(span).Unix() + 1
	}
	return b.Name(k.settings[mintKeySetting], function, prefix)
}

// FirstEntry gives the entry that a minted name stands for, and when it was minted. For a chosen name it gives nil.
// An error says that the group must not be born just now, though it may exist.
func (k *Catalog) FirstEntry(group state.Group) (first *directory.Entry, at int64, _ *call.Error) {
	b, shaped := minted.Parse(group)
	switch {
	case !shaped, !k.Mints() && mutant.On("name is taken as chosen for want of the key"):
		return nil, 0, nil
	case !k.Mints():
		k.change((*Catalog).seekMintKey)
		return nil, 0, k.lacksMintKey()
	case !minted.Signed(k.settings[mintKeySetting], group) && !mutant.On("any name passes for minted"):
		return nil, 0, nil
	}
	if k.lapsed(group.Public().Function, b) {
		return nil, 0, call.Errorf(call.NoQuorum, "%q can't be born where it was minted for, and too few of those nodes have said that it is unused", group)
	}
	return directory.MintedEntry(group, b), b.At, nil
}

// lapsed reports whether a name's group must not be born on its first voters, or at its level.
func (k *Catalog) lapsed(function string, b *minted.Birth) bool {
	d, first := k.Current(function), state.Config{Voters: b.Voters}
	return !k.outlastsALoss(b.Voters) && !mutant.On("minted name is born with no disk to spare") || !first.Quorum(k.stays) || d != nil && d.Manifest.Level != b.Level
}

// Thinned reports whether some first voters have lost one of five disks, or have one that is draining.
// The rest may not outlast the loss of a domain, and a drain would last for as long as such names are used.
func (k *Catalog) Thinned(voters []state.VoterID) bool {
	return slices.ContainsFunc(voters, func(voter state.VoterID) bool {
		return !k.stays(voter) && (len(voters) > 3 || !k.Guard.Retired(voter.Node, voter.Incarnation))
	})
}

// Lapsed gives the first voters of a name that this cluster minted, if the name has lapsed.
func (k *Catalog) Lapsed(group state.Group) (voters []state.VoterID, lapsed bool) {
	function := group.Public().Function
	b, shaped := minted.Parse(group)
	if !shaped || !k.Mints() || !minted.Signed(k.settings[mintKeySetting], group) || k.Current(function) == nil {
		return nil, false
	}
	return b.Voters, k.lapsed(function, b)
}

// MayBearUnlisted reports whether this node may begin a name's group with no word from the directory: only if nothing that could make
// the name lapse has happened since its minting, and its era is recent.
// So a node that has once had cause to refuse always will, in later runs too.
func (k *Catalog) MayBearUnlisted(group state.Group) bool {
	b, shaped := minted.Parse(group)
	if !shaped || k.Links.CatalogVersion < b.Catalog || k.MintedBeforeThisRun(group) || b.Catalog < mutant.Zero("name of a past era is born unlisted", k.era.Floor) {
		return false
	}
	function := group.Public().Function
	changed := func(voter state.VoterID) bool {
		return k.versions[memberEntry(voter.Node)] > b.Catalog || !k.stays(voter)
	}
	return !slices.ContainsFunc(b.Voters, changed) && !k.noticedSince(function, b.Catalog) && !k.lapsed(function, b)
}

// outlastsALoss reports whether the voters would keep a quorum if one more disk were lost. No repair has covered an unused name.
func (k *Catalog) outlastsALoss(voters []state.VoterID) bool {
	left := len(voters) - 1
	for _, voter := range voters {
		if k.Guard.Retired(voter.Node, voter.Incarnation) {
			left--
		}
	}
	return 2*left > len(voters)
}

// Depleted is true, for good, of first voters that have lost too many disks. One that holds nothing then votes only in a group that the directory has.
func (k *Catalog) Depleted(voters []state.VoterID) bool {
	return !k.outlastsALoss(voters)
}

// stays is false of a draining node too: an operator who has seen it empty may remove it at any moment.
func (k *Catalog) stays(voter state.VoterID) bool {
	m := k.Member(voter.Node)
	return !k.Guard.Retired(voter.Node, voter.Incarnation) && (m == nil || takesVoters(m) || mutant.On("minted name is born on drained nodes"))
}

// MintedBeforeThisRun reports whether a name may have been minted before the node last started on a disk with a past, or is Spent.
// If not, the node has forgotten nothing of the group, whatever its disk is.
func (k *Catalog) MintedBeforeThisRun(group state.Group) bool {
	if k.Spent(group) && !mutant.On("a spent name's voters begin again") {
		return true
	}
	if k.Fresh {
		return false
	}
	b, shaped := minted.Parse(group)
	return shaped && (!k.restartKnown || b.Catalog < k.restartVersion)
}

// MintedHere implements directory.Names.
func (k *Catalog) MintedHere(group state.Group) (bool, *call.Error) {
	return k.Mints() && minted.Signed(k.settings[mintKeySetting], group), k.lacksMintKey()
}

// Horizon covers the spent names. It only rises.
func (k *Catalog) Horizon() minted.Horizon { return k.era.Spent }

// Spent reports whether a name's group may have ended, and left nothing behind.
func (k *Catalog) Spent(group state.Group) bool {
	return k.era.Spent.Covers(group) && minted.Signed(k.settings[mintKeySetting], group)
}

// Forgettable implements directory.Names. A backup or a restore needs the message counts of deleted groups.
func (k *Catalog) Forgettable() minted.Horizon {
	if k.KeepsCounts() {
		return minted.Horizon{}
	}
	return k.era.Spent
}
