package catalog

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// Minting goes by eras, so that the root can forget birthplaces. A name is born without the directory only in the era
// of its minting or the next, and a node mints for only a few birthplaces in each. An era is known by its setting's version.
const (
	eraSetting   = "mint-era"
	eraLasts     = time.Hour
	placesPerEra = 4
)

type era struct {
	Floor uint64         // the era before this
	Began int64          // Unix seconds. A wrong clock only makes some births slower
	Spent minted.Horizon `json:",omitzero"`
}

func (k *Catalog) eraNumber() uint64 { return k.versions[settingNames+eraSetting] }

// eraOn dates a birthplace. A change to one of its nodes makes it another, so that dropping the old one can't forget the new.
func (k *Catalog) eraOn(voters []state.VoterID) uint64 {
	era := k.eraNumber()
	for _, voter := range voters {
		era = max(era, k.versions[memberEntry(voter.Node)])
	}
	return era
}

func (k *Catalog) addEra(e entry) {
	if e.Name == settingNames+eraSetting {
		k.era.Spent.Lags = "" // which the next may leave out
		fromJSON(e.Value, &k.era)
	}
}

// EraIsOver reports whether the next should begin.
func (k *Catalog) EraIsOver() bool {
	return k.Time.Now().Sub(time.Unix(k.era.Began, 0)).Abs() > eraLasts
}

// BeginEra ends the one that this copy knows, unless another node has.
func (k *Catalog) BeginEra(done func(*call.Error)) {
	last, next := k.settings[eraSetting], era{k.eraNumber(), k.Time.Now().Unix(), k.era.Spent}
	if !k.hasHadLifespans() {
		k.SwapSetting(eraSetting, last, toJSON(next), done)
		return
	}
	// A name is spent only once the root has dropped its birthplace, and so the directory has heard of its group.
	spent := minted.Horizon{Time: next.Began, Catalog: k.era.Floor}
	k.findBirthplaces(birthplaceRequest{Birthplace: Birthplace{Era: spent.Catalog}}, func(left []Birthplace, err *call.Error) {
		if err != nil {
			done(err)
			return
		}
		lags := map[member.ID]uint64{}
		for _, place := range mutant.Zero("the horizon passes an unlisted group", left) {
			if node := k.standsFor(place); k.Version() < version.Fourth {
				spent.Catalog = min(spent.Catalog, place.Era)
			} else if lag, known := lags[node]; !known || place.Era < lag {
				lags[node] = place.Era
			}
		}
		spent.Lags = minted.LagsOf(lags, spent.Catalog)
		next.Spent = next.Spent.Join(spent)
		k.SwapSetting(eraSetting, last, toJSON(next), done)
	})
}

// standsFor gives the node for which the horizon lags, so as to spare a birthplace's names. An edge has the fewest others.
// It must be the same one each time, whichever is silent: the horizon never falls for a node.
func (k *Catalog) standsFor(place Birthplace) member.ID {
	onEdge := func(voter state.VoterID) bool { m := k.Member(voter.Node); return m != nil && m.Kind == member.Edge }
	return place.Voters[max(slices.IndexFunc(place.Voters, onEdge), 0)].Node
}

func (k *Catalog) hasHadLifespans() bool {
	return slices.ContainsFunc(k.Functions(), func(f function.Deployment) bool {
		return slices.ContainsFunc(k.Versions(f.Name), func(d function.Deployment) bool { return d.Manifest.Lifespan != 0 })
	})
}

// minting is a birthplace of this node's, for one function.
type minting struct {
	birthplaceRequest
	recorded bool
	awaiting []func(*call.Error)
}

// ChooseBirthplace gives voters to mint for, perhaps at once: the best if the root has recorded them, and meanwhile others that it has.
// The copy is then no older than that record.
func (k *Catalog) ChooseBirthplace(function string, best []state.VoterID, done func([]state.VoterID, *call.Error)) {
	k.mintings = slices.DeleteFunc(k.mintings, func(m *minting) bool {
		leaving := slices.ContainsFunc(m.Voters, k.leaves)
		return m.recorded && (m.Era != k.eraOn(m.Voters) || leaving && !slices.Equal(m.Voters, best))
	})
	var wanted, fallback *minting
	var places [][]state.VoterID
	for _, m := range k.mintings {
		if !slices.ContainsFunc(places, func(voters []state.VoterID) bool { return slices.Equal(voters, m.Voters) }) {
			places = append(places, m.Voters)
		}
		switch {
		case m.Function != function:
		case slices.Equal(m.Voters, best):
			wanted = m
		case m.recorded && k.serves(m.Voters) && (fallback == nil || k.down(m.Voters) < k.down(fallback.Voters)):
			fallback = m
		}
	}
	known := slices.ContainsFunc(places, func(voters []state.VoterID) bool { return slices.Equal(voters, best) })
	if wanted == nil && (known || len(places) < placesPerEra || fallback == nil) {
		wanted = k.record(function, best)
	}
	switch {
	case wanted != nil && wanted.recorded:
		done(best, nil)
	case fallback != nil && !mutant.On("minting waits for the root"):
		done(fallback.Voters, nil)
	default:
		wanted.awaiting = append(wanted.awaiting, func(err *call.Error) {
			if err != nil {
				done(nil, call.Errorf(call.NoQuorum, "the root is out of reach: %s", err.Detail))
			} else {
				k.ChooseBirthplace(function, best, done) // since another era may have begun
			}
		})
	}
}

func (k *Catalog) down(voters []state.VoterID) (n int) {
	for _, voter := range voters {
		if !k.Health.Up(voter.Node) {
			n++
		}
	}
	return n
}

func (k *Catalog) serves(voters []state.VoterID) bool {
	return k.Health.Up(voters[0].Node) && 2*k.down(voters) < len(voters)
}

func (k *Catalog) record(function string, voters []state.VoterID) *minting {
	m := &minting{birthplaceRequest: birthplaceRequest{Birthplace: Birthplace{k.eraOn(voters), voters}, Function: function}}
	k.mintings = append(k.mintings, m)
	finish := func(err *call.Error) {
		if m.recorded = err == nil; !m.recorded {
			k.mintings = slices.DeleteFunc(k.mintings, func(other *minting) bool { return other == m })
		}
		if m.recorded {
			k.OnBirthplace(function, voters)
		}
		for _, done := range m.awaiting {
			done(err)
		}
		m.awaiting = nil
	}
	k.AddBirthplace(function, voters, func(err *call.Error) {
		if err != nil {
			finish(err)
		} else {
			k.Refresh(finish)
		}
	})
	return m
}
