package api

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"net/http"

	"github.com/rs/cors"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// The cluster-wide settings that this package keeps.
const (
	playersSetting = service.PlayersSetting
	devKeySetting  = "api/development-key"
)

// playerRules are replaced only when their settings change, because they hold keys and allowances.
type playerRules struct {
	stored, devKey []byte
	settings       schema.Players
	keys           *players.Keys
	login          *players.Login
	limits         *players.Limits
	cors           *cors.Cors
}

func (s *Server) rules() *playerRules { return s.playerRules.Load() }

const signerBits = 32

// rulesDate is stored after the rules and the lockouts, and loaded before them.
type rulesDate struct {
	catalog uint64
	cluster version.Cluster
}

func (d *rulesDate) credentialOf(pass players.Pass) call.Credential {
	c := call.Credential{Name: call.PlayerCredential, Since: d.catalog<<signerBits | uint64(pass.Signer)}
	if d.cluster >= version.Fifth {
		c.Name += string(pass.Key)
	}
	return c
}

// LoginEnded reports whether this node's rules or keys are later than those that let a player in, and would not. It never blocks.
func (s *Server) LoginEnded(c call.Credential, of call.Caller) bool {
	later, r := s.rulesDate.Load().catalog > c.Since>>signerBits, s.rules()
	if !r.login.Takes(players.Signer(c.Since)) {
		return later
	}
	if r.keys.Dropped(players.FetchedKey(c.Name[len(call.PlayerCredential):])) {
		r.keys.Doubt() // the login service may have shown this node an old list
		return true
	}
	return later && s.lockout(of) != nil
}

// lists reports whether a page may call. With no origin there is no page.
func (r *playerRules) lists(origin string) bool {
	return origin == "" || r.cors.OriginAllowed(&http.Request{Header: http.Header{"Origin": {origin}}})
}

// CredentialsChanged has every token in use checked again. The host calls it within any turn that may have ended one.
func (s *Server) CredentialsChanged(n service.Node) {
	s.learnRules(n)
	s.generation.Add(1)
	go s.reviewSockets()
}

func (s *Server) learnRules(n service.Node) {
	s.lockouts.Store(s.lockouts.Load().Follow(n.Setting))
	stored, devKey := n.Setting(playersSetting), s.openDevKey(n.Setting(devKeySetting))
	if old := s.rules(); !bytes.Equal(stored, old.stored) || !bytes.Equal(devKey, old.devKey) {
		s.playerRules.Store(s.newPlayerRules(old, stored, devKey))
		defer s.generation.Add(1)
		go s.closeUnlisted()
	}
	date := *s.rulesDate.Load()
	if date.catalog = n.CatalogVersion(); date.cluster < version.Fifth {
		date.cluster = n.Status().Version
	}
	s.rulesDate.Store(&date)
}

// newPlayerRules keeps the old rules' keys if it can, since the login service may be down.
func (s *Server) newPlayerRules(old *playerRules, stored, devKey []byte) *playerRules {
	r := &playerRules{stored: stored, devKey: devKey, settings: s.decodeSettings(stored), keys: old.keys}
	if r.keys == nil || !players.SameKeys(r.settings, old.settings) {
		if r.keys != nil {
			r.keys.Close()
		}
		r.keys = players.NewKeys(s.alive, r.settings, s.cfg.LoginKeys, s.cfg.Log, s.tokenTime, func() { s.generation.Add(1) })
	}
	r.login = players.NewLogin(r.settings, devKey, r.keys)
	if r.limits = old.limits; r.limits == nil || !r.limits.Follow(r.settings) {
		r.limits = players.NewLimits(r.settings)
	}
	// Any origin is safe by default, since a browser attaches no bearer token of its own accord.
	r.cors = cors.New(cors.Options{
		AllowedOrigins: r.settings.Origins,
		AllowedMethods: []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete},
		AllowedHeaders: []string{"Authorization", "Content-Type", schema.RequestID, schema.FreshID, schema.Session, schema.TimeoutMs, schema.SentMs, schema.After, schema.Order, schema.Bulk, schema.Raise},
		ExposedHeaders: schema.ReplyHeaders,
		MaxAge:         7200,
	})
	return r
}

func (s *Server) decodeSettings(stored []byte) (settings schema.Players) {
	if err := json.Unmarshal(stored, &settings); err != nil && len(stored) > 0 {
		s.cfg.Log.Error("the players' settings are unreadable", "error", err)
	}
	return settings
}

func (s *Server) adminSince() uint64 { return uint64(s.cfg.Host.Credentials()[schema.AdminCredential]) }

// sealDevKey dates a development key by the admin token that it is derived from, so that both end together.
func sealDevKey(key ed25519.PublicKey, adminSince uint64) []byte {
	return binary.BigEndian.AppendUint64(key, adminSince)
}

// openDevKey gives nil for a key whose admin token has ended. The first release stored no date, so its key goes with the first admin token.
func (s *Server) openDevKey(stored []byte) []byte {
	const size = ed25519.PublicKeySize
	if len(stored) == size && s.adminSince() == 0 || len(stored) == size+8 && binary.BigEndian.Uint64(stored[size:]) >= s.adminSince() {
		return stored[:size]
	}
	return nil
}
