package players

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tagalong/internal/api/schema"
	"tagalong/internal/service"
)

// WithDefaults fills in the limits that are left out.
func WithDefaults(s schema.Players) schema.Players {
	s.CallsPerSecond, s.CallBurst = cmp.Or(s.CallsPerSecond, 50), cmp.Or(s.CallBurst, 200)
	s.GroupsPerHour, s.GroupBurst = cmp.Or(s.GroupsPerHour, service.DefaultGroupsPerHour), cmp.Or(s.GroupBurst, service.DefaultGroupBurst)
	return s
}

// Update changes the settings that it names. Null stands for a setting's default.
type Update map[string]json.RawMessage

// Merge gives the settings after an update, unless they would lock players out or let strangers in.
func (u Update) Merge(old schema.Players) (schema.Players, error) {
	s := old
	fields := fieldsOf(&s)
	for _, name := range slices.Sorted(maps.Keys(u)) {
		f, known := fields[name]
		if !known {
			return old, fmt.Errorf("there is no setting %.40q: use %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := f(u[name]); err != nil {
			return old, fmt.Errorf("%q: %w", name, err)
		}
	}
	// Keys given one way take the place of those given the other.
	if u["jwks"] == nil && u["jwks_url"] != nil && s.JWKSURL != "" {
		s.JWKS = nil
	} else if u["jwks_url"] == nil && u["jwks"] != nil && len(s.JWKS) > 0 {
		s.JWKSURL = ""
	}
	return s, check(s)
}

func fieldsOf(s *schema.Players) map[string]func(json.RawMessage) error {
	return map[string]func(json.RawMessage) error{
		"jwks_url": setter(&s.JWKSURL), "jwks": setter(&s.JWKS), "issuer": setter(&s.Issuer), "audience": setter(&s.Audience),
		"origins": setter(&s.Origins), "calls_per_s": limitSetter(&s.CallsPerSecond), "call_burst": limitSetter(&s.CallBurst),
		"groups_per_hour": limitSetter(&s.GroupsPerHour), "group_burst": limitSetter(&s.GroupBurst),
	}
}

func setter[T any](field *T) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		value := new(T)
		err := json.Unmarshal(text, &value)
		if *field = *new(T); value != nil {
			*field = *value
		}
		return err
	}
}

// limitSetter refuses zero, which is how the default is stored.
func limitSetter[T int | float64](field *T) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		if err := setter(field)(text); err != nil || *field > 0 || string(text) == "null" {
			return err
		}
		return errors.New("it must be above 0, or null for the default")
	}
}

// SameKeys reports whether two settings get their keys from the same place.
func SameKeys(a, b schema.Players) bool { return a.JWKSURL == b.JWKSURL && bytes.Equal(a.JWKS, b.JWKS) }

func hasKeys(s schema.Players) bool { return s.JWKSURL != "" || len(s.JWKS) > 0 }

func check(s schema.Players) error {
	switch {
	case s.JWKSURL != "" && len(s.JWKS) > 0:
		return errors.New(`give "jwks_url" or "jwks", not both`)
	case hasKeys(s) && (s.Issuer == "" || s.Audience == ""):
		return errors.New(`"issuer" and "audience" are required, or tokens meant for another service would pass`)
	case s.JWKSURL != "" && !private(s.JWKSURL):
		return errors.New(`"jwks_url" must be https, or http on loopback`)
	}
	return nil
}

// CheckKeys fetches the keys of some settings, if they are new, and says why they won't do.
func CheckKeys(ctx context.Context, s, old schema.Players) error {
	if SameKeys(s, old) {
		return nil
	}
	return checkKeys(ctx, s)
}

func checkKeys(ctx context.Context, s schema.Players) error {
	if !hasKeys(s) {
		return nil
	}
	set, err := readKeys(ctx, s)
	switch {
	case err != nil:
		return fmt.Errorf("can't read the key set: %w", err)
	case len(s.JWKS) > 0 && set.hasSecret:
		return errors.New(`"jwks" holds a private or shared key, and every node would store it: give the public keys only`)
	case len(set.keys) == 0:
		return errors.New("the key set has no RSA, ECDSA or Ed25519 key for signatures")
	}
	return nil
}
