package function

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"tagalong/internal/call"
)

// ConfigSetting names the cluster's setting that holds the Config.
const ConfigSetting = "config"

// MaxConfigBytes bounds a Config as JSON. Every node is sent all of it at each change.
const MaxConfigBytes = 64 << 10

// Config is what operators have set for every function to read, by name. Of a name's values, the last that covers a time holds then.
// One that a node uses is never changed, so any goroutine may read it.
type Config map[string][]ConfigValue

// A ConfigValue holds from one time until just before another. A zero time is no bound.
type ConfigValue struct {
	Value json.RawMessage `json:"value"`
	From  time.Time       `json:"from,omitzero"`
	Until time.Time       `json:"until,omitzero"`
}

// Dated reports whether a value has a bound.
func (v ConfigValue) Dated() bool { return !v.From.IsZero() || !v.Until.IsZero() }

// Begun reports whether a time is at or past From.
func (v ConfigValue) Begun(now time.Time) bool { return !now.Before(v.From) }

// Ended reports whether a time is at or past Until.
func (v ConfigValue) Ended(now time.Time) bool { return !v.Until.IsZero() && !now.Before(v.Until) }

// ReadConfig decodes the setting.
func ReadConfig(stored []byte) Config {
	config := Config{}
	_ = json.Unmarshal(stored, &config) // there may be none
	return config
}

// ConfigOf makes a Config of values that have no dates.
func ConfigOf(values map[string]string) Config {
	config := Config{}
	for name, value := range values {
		config[name] = []ConfigValue{{Value: json.RawMessage(value)}}
	}
	return config
}

// Get gives the JSON that a name has at some time, or nil.
func (c Config) Get(name string, now time.Time) []byte {
	for _, v := range slices.Backward(c[name]) {
		if v.Begun(now) && !v.Ended(now) {
			return v.Value
		}
	}
	return nil
}

// Set lays a dated value over a name's others. One without dates takes effect at once: it replaces all but those that have yet to begin.
func (c Config) Set(name string, v ConfigValue, now time.Time) error {
	var compact bytes.Buffer
	switch {
	case name == "" || len(name) > call.MaxNameBytes || !utf8.ValidString(name):
		return fmt.Errorf("a name needs 1 to %d bytes of UTF-8", call.MaxNameBytes)
	case !utf8.Valid(v.Value) || json.Compact(&compact, v.Value) != nil:
		return errors.New(`its "value" must be JSON`)
	case v.Ended(v.From):
		return errors.New("it must begin before it ends")
	case v.Ended(now):
		return fmt.Errorf("its end has passed: the cluster's time is %s", now.UTC().Format(time.RFC3339))
	}
	if v.Value, v.From, v.Until = compact.Bytes(), v.From.UTC(), v.Until.UTC(); v.Dated() {
		c[name] = append(slices.DeleteFunc(c[name], func(old ConfigValue) bool { return old.From.Equal(v.From) && old.Until.Equal(v.Until) }), v)
	} else {
		c[name] = slices.Insert(slices.DeleteFunc(c[name], func(old ConfigValue) bool { return old.Begun(now) }), 0, v)
	}
	return nil
}

// DropEnded forgets the values that will never hold again.
func (c Config) DropEnded(now time.Time) {
	for name, values := range c {
		for i, v := range slices.Backward(values) {
			if v.Begun(now) && v.Until.IsZero() {
				values = values[i:]
				break
			}
		}
		if c[name] = slices.DeleteFunc(values, func(v ConfigValue) bool { return v.Ended(now) }); len(c[name]) == 0 {
			delete(c, name)
		}
	}
}
