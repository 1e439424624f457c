package api

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

const (
	defaultTokenSeconds = 3600
	maxTokenSeconds     = 30 * 24 * 3600
)

func (s *Server) setting(x *exchange, name string) ([]byte, *call.Error) {
	return Look(x.Context(), s, func(n service.Node) []byte { return n.Setting(name) })
}

func (s *Server) playerSettings(x *exchange) *call.Error {
	stored, err := s.setting(x, playersSetting)
	return x.send(players.WithDefaults(s.decodeSettings(stored)), err)
}

func (s *Server) setPlayerSettings(x *exchange) *call.Error {
	var update players.Update
	var replace bool
	if err := cmp.Or(x.query("replace", &replace), x.decode(new(schema.Players), &update)); err != nil {
		return err
	}
	for {
		stored, failure := s.setting(x, playersSetting)
		if failure == nil {
			failure = s.readRoot(x) // so the request was still good when it saw what it replaces
		}
		if failure != nil {
			return failure
		}
		var old schema.Players
		if !replace {
			old = s.decodeSettings(stored)
		}
		settings, err := update.Merge(old)
		if err == nil && x.barrier() == 0 && update["origins"] != nil { // those that are stored or backed up keep their meaning
			settings.Origins, err = players.CleanOrigins(settings.Origins)
		}
		if err == nil && x.barrier() == 0 { // a backup's keys were checked when they were set, and the login service may be down
			err = players.CheckKeys(x.Context(), settings, old)
		}
		if err != nil {
			return call.Errorf(call.BadRequest, "%v", err)
		}
		barrier := x.barrier()
		failure = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
			n.Under(barrier).SwapSetting(playersSetting, stored, mustJSON(settings), done)
		})
		if failure == nil || failure.Code != call.Conflict || failure.MaybeApplied {
			return x.send(players.WithDefaults(settings), failure)
		}
	}
}

func (s *Server) mintToken(x *exchange) *call.Error {
	body := schema.TokenOrder{TTLSeconds: defaultTokenSeconds}
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.TTLSeconds < 1 || body.TTLSeconds > maxTokenSeconds {
		return call.Errorf(call.BadRequest, `"ttl_s" must be between 1 and %d`, maxTokenSeconds)
	}
	if _, err := s.catalog(0); err != nil { // for the clock
		return err
	}
	expires := s.tokenTime().Add(time.Duration(body.TTLSeconds) * time.Second).Round(time.Second)
	token, err := players.Mint(x.who.token, body.Player, expires)
	if err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	return x.send(schema.Token{Token: token, Expires: expires.UTC()}, s.publishDevKey(x))
}

// publishDevKey never replaces the key of a later admin token.
func (s *Server) publishDevKey(x *exchange) *call.Error {
	for {
		key := sealDevKey(players.DevelopmentKey(x.who.token), s.adminSince())
		stored, err := s.setting(x, devKeySetting)
		if err != nil || bytes.Equal(key, stored) {
			return err
		}
		if err := s.readRoot(x); err != nil { // so the token was still good when its date and the setting were read
			return err
		}
		err = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.SwapSetting(devKeySetting, stored, key, done) })
		if err == nil || err.Code != call.Conflict || err.MaybeApplied {
			return err
		}
	}
}

func (s *Server) listCredentials(x *exchange) *call.Error {
	list := schema.Credentials{OldCertificates: s.cfg.Host.Spared()}
	made := s.cfg.Host.Credentials()
	for _, name := range slices.Sorted(maps.Keys(made)) {
		c := schema.Credential{Name: name}
		if made[name] != 0 {
			c.Changed = time.UnixMicro(made[name]).UTC()
		}
		list.Credentials = append(list.Credentials, c)
	}
	return x.send(list, nil)
}

// checkLimited refuses a name unless it is of a kind that can be added and removed, and exists or not as expected.
func (s *Server) checkLimited(name string, expected bool) *call.Error {
	if !schema.IsLimited(name) {
		return call.Errorf(call.BadRequest, `%.60q is not "server" or "metrics", alone or with "_" and up to 40 small letters, digits and hyphens`, name)
	}
	switch _, exists := s.cfg.Host.Credentials()[name]; {
	case exists && !expected:
		return call.Errorf(call.Conflict, "the credential %q exists, and no node keeps its token: rotate it, or add another name", name)
	case !exists && expected:
		return call.Errorf(call.NotFound, "there is no credential %q: add it first", name)
	}
	return nil
}

func (s *Server) addCredential(x *exchange) *call.Error {
	var body schema.Credential
	if err := x.decode(&body); err != nil {
		return err
	}
	if err := s.checkLimited(body.Name, false); err != nil {
		return err
	}
	token, err := s.cfg.Host.Add(x.Context(), body.Name, x.who.token)
	return x.send(schema.Token{Token: token}, err)
}

func (s *Server) removeCredential(x *exchange) *call.Error {
	if err := s.checkLimited(x.names[0], true); err != nil {
		return err
	}
	return x.send(struct{}{}, s.cfg.Host.Withdraw(x.Context(), x.names[0], x.who.token))
}

func (s *Server) rotate(x *exchange) (err *call.Error) {
	switch name := x.names[0]; {
	case schema.IsLimited(name):
		err = s.checkLimited(name, true)
	case !slices.Contains([]string{schema.AdminCredential, "edge-join", "regional-join", "certificates"}, name):
		err = call.Errorf(call.NotFound, "there is no credential %.200q: use admin, edge-join, regional-join, certificates or one that was added", name)
	}
	if err != nil {
		return err
	}
	token, err := s.cfg.Host.Rotate(x.Context(), x.names[0], x.who.token)
	if x.names[0] == schema.AdminCredential {
		x.who.grant = grant{} // this one answer must leave under the token that it ends
	}
	return x.send(schema.Token{Token: token}, err)
}

func (s *Server) enrol(x *exchange) *call.Error {
	if err := member.CheckName(x.names[0]); err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	if err := s.needs(x, version.Fourth, "enrolling an edge"); err != nil { // an earlier seed would refuse the token
		return err
	}
	token, err := s.cfg.Host.Enrol(x.Context(), x.names[0], x.who.token)
	return x.send(schema.Token{Token: token}, err)
}

func (s *Server) revoke(x *exchange) *call.Error {
	return x.send(struct{}{}, s.cfg.Host.Revoke(x.Context(), x.names[0], x.who.token))
}
