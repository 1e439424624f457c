package function

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func hour(n int) (at time.Time) {
	if n != 0 {
		at = time.Unix(3600*int64(n), 0)
	}
	return at
}

func TestConfigGoesByItsDates(t *testing.T) {
	config := Config{}
	for _, step := range []struct {
		now, from, until int
		value, hours     string // what each of the hours 1 to 9 has afterwards
	}{
		{1, 3, 5, "2", "--22-----"},
		{1, 0, 0, "1", "112211111"},
		{1, 7, 9, "3", "112211331"},
		{2, 4, 8, "4", "112444431"},
		{2, 4, 8, " 5 ", "112555531"},
		{4, 0, 0, "0", "000000330"}, // which ends the events that have begun, and no other
		{4, 0, 6, "6", "666660330"},
		{5, 6, 0, "7", "666667777"},
		{7, 8, 9, "8", "-----7787"},
	} {
		if err := config.Set("xp", ConfigValue{[]byte(step.value), hour(step.from), hour(step.until)}, hour(step.now)); err != nil {
			t.Fatal(err)
		}
		config.DropEnded(hour(step.now))
		stored, _ := json.Marshal(config)
		var hours []byte
		for h := 1; h <= 9; h++ {
			hours = append(hours, append(ReadConfig(stored).Get("xp", hour(h)), '-')[0])
		}
		if string(hours) != step.hours {
			t.Errorf("after %+v the hours have %s", step, hours)
		}
	}
}

func TestABadConfigValueChangesNothing(t *testing.T) {
	for cause, v := range map[string]ConfigValue{
		"JSON":         {Value: []byte("yes")},
		"must be":      {},
		"begin before": {[]byte("1"), hour(7), hour(7)},
		"has passed":   {[]byte("1"), hour(1), hour(2)},
	} {
		config := Config{}
		if err := config.Set("xp", v, hour(5)); err == nil || !strings.Contains(err.Error(), cause) || len(config) > 0 {
			t.Errorf("%+v gave %v, and left %v", v, err, config)
		}
	}
}
