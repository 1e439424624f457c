package replay

import (
	"fmt"
	"strings"
	"testing"
)

func TestAStudiosWrongAnswersAreSeen(t *testing.T) {
	kit := kitOf("ann")
	list := func(format string) error {
		got, err := embersIn(fmt.Appendf(nil, format, kit), kit)
		if want := `{"items":{"ember":7}}`; err == nil && string(got) != want {
			return fmt.Errorf("%s is not %s", got, want)
		}
		return err
	}
	board := func(total int, top string) error {
		_, err := totalOf(fmt.Appendf(nil, `{"total":%d,"top":[%s]}`, total, strings.ReplaceAll(top, "'", `"`)))
		return err
	}
	around := func(lat float64) error {
		return checkAround([]byte(`{"lat":52,"lon":13}`), fmt.Appendf(nil, `{"players":[{"lat":%v,"lon":13}]}`, lat))
	}
	for i, err := range []error{list(`{"items":[{"id":"ember","count":7},%s]}`), board(3, `{'member':'a','n':2},{'member':'b','n':1}`), around(52.0017)} {
		if err != nil {
			t.Errorf("right answer %d: %v", i, err)
		}
	}
	for i, err := range []error{
		list(`{"items":[{"id":"ember","count":7},%.500s]}`), list(`{"items":[{"id":"ember","count":7},%s,%[1]s]}`),
		board(3, `{'member':'a','n':1},{'member':'b','n':2}`), board(4, `{'member':'a','n':2},{'member':'a','n':2}`), board(3, `{'member':'a','n':2}`),
		around(52.0019),
	} {
		if err == nil {
			t.Errorf("wrong answer %d passed", i)
		}
	}
}

func TestTheNearestAreFewCloseAndInOrder(t *testing.T) {
	const near, far, beyond = `{"lat":52.0001,"lon":13}`, `{"lat":52,"lon":13.0029}`, `{"lat":52,"lon":13.003}`
	for players, right := range map[string]bool{
		near + "," + far: true, strings.Repeat(near+",", aroundLimit-1) + far: true,
		far + "," + near: false, strings.Repeat(near+",", aroundLimit) + far: false, beyond: false,
	} {
		if err := checkNearest([]byte(`{"lat":52,"lon":13}`), []byte(`{"players":[`+players+`]}`)); (err == nil) != right {
			t.Errorf("%s gave %v", players, err)
		}
	}
}
