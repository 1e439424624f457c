package api

import (
	"bytes"
	"cmp"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	defaultTokenSeconds = 3600
	maxTokenSeconds     = 30 * 24 * 3600
)

func (s *Server) playerSettings(x *exchange) *call.Error {
	c, err := s.catalog(0)
	if err != nil {
		return err
	}
	return x.send(players.WithDefaults(c.settings), nil)
}

func (s *Server) setPlayerSettings(x *exchange) *call.Error {
	var settings schema.Players
	if err := x.decode(&settings); err != nil {
		return err
	}
	if err := players.Check(x.Context(), settings); err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	return x.send(players.WithDefaults(settings), s.set(x, playersSetting, mustJSON(settings)))
}

// set changes a cluster-wide setting.
func (s *Server) set(x *exchange, name string, value []byte) *call.Error {
	return s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.SetSetting(name, value, done) })
}

func (s *Server) mintToken(x *exchange) *call.Error {
	var body schema.TokenOrder
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.TTLSeconds < 0 || body.TTLSeconds > maxTokenSeconds {
		return call.Errorf(call.BadRequest, `"ttl_s" must be between 1 and %d`, maxTokenSeconds)
	}
	current, failure := Look(x.Context(), s, func(n service.Node) []byte { return n.Setting(devKeySetting) })
	if failure != nil {
		return failure
	}
	expires := s.now().Add(time.Duration(cmp.Or(body.TTLSeconds, defaultTokenSeconds)) * time.Second).Round(time.Second)
	token, key, err := players.Mint(x.token(), body.Player, expires)
	if err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	if !bytes.Equal(key, current) {
		failure = s.set(x, devKeySetting, key)
	}
	return x.send(schema.Token{Token: token, Expires: expires.UTC()}, failure)
}

func (s *Server) rotate(x *exchange) *call.Error {
	// Whoever holds the old admin token can derive the development key, so that goes first.
	if x.names[0] == "admin" {
		if err := s.set(x, devKeySetting, nil); err != nil {
			return err
		}
	}
	token, err := s.cfg.Host.Rotate(x.Context(), x.names[0], x.token())
	return x.send(schema.Token{Token: token}, err)
}

func (s *Server) revoke(x *exchange) *call.Error {
	return x.send(struct{}{}, s.cfg.Host.Revoke(x.Context(), x.names[0], x.token()))
}
