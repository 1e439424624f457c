package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/segmentio/encoding/json"

	"tagalong/client"
	"tagalong/examples/lanternfield/backend"
	"tagalong/internal/tools/project"
)

// The game may be played on a studio's ordinary functions, which are deployed as LANGUAGE-inventory and so on.
// Their answers hold more than the samples'. The rest is checked here, and what they share goes into the history.
var (
	scaffolds       = map[string]func(dir string) error{"go": project.Init, "ts": project.InitTypeScript}
	studioFunctions = []string{"inventory", "score", "presence"}
)

const (
	itemsHeld    = 200
	boardPlaces  = 20
	aroundMetres = 200
	aroundLimit  = 50
)

func (r *run) aroundMethod() string {
	if r.Unbounded {
		return "everyone"
	}
	return "around"
}

// sampleOf gives the sample that a function stands in for.
func sampleOf(function string) string { return function[strings.IndexByte(function, '-')+1:] }

func (r *run) deployStudio() error {
	sources := map[string][]byte{}
	for _, name := range studioFunctions {
		sources[r.function(name)], _ = fs.ReadFile(backend.Source, path.Join(r.Functions, name, "main."+r.Functions))
	}
	return r.deploy(r.Functions, sources)
}

// deploy builds functions as their developer would, in a scaffold.
func (r *run) deploy(language string, sources map[string][]byte) error {
	dir, err := os.MkdirTemp("", "tagalong-backend-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := scaffolds[language](dir); err != nil {
		return err
	}
	for name, source := range sources {
		r.Progress("deploying " + name)
		if err := os.WriteFile(filepath.Join(dir, "main."+language), source, 0o600); err != nil {
			return err
		}
		built, err := project.Build(r.ctx, dir)
		if err == nil {
			_, err = r.admins[0].Deploy(r.ctx, name, built.Module, "")
		}
		if err != nil {
			return fmt.Errorf("deploy %s: %w", name, err)
		}
	}
	return nil
}

// kits are what inventories hold besides their embers, as JSON objects in the order of their IDs.
var kits = sync.OnceValue(func() (kits [64][]byte) {
	r := rand.New(rand.NewPCG(2, 2))
	word := func(words ...string) string { return words[r.IntN(len(words))] }
	for k := range kits {
		for i := range itemsHeld - 1 {
			kits[k] = fmt.Appendf(kits[k], `,{"id":"item-%03d","count":%d,"name":"%s %s","kind":%q,"level":%d,"weight":%v,"bound":%v,`+
				`"stats":{"attack":%d,"defence":%d,"luck":%d},"tags":[%q,%q]}`,
				i, 1+r.IntN(99), word("Gilded", "Rusty", "Élan", "Whispering"), word("lantern", "wick", "tinderbox"), word("tool", "armour", "charm"),
				r.IntN(60), float64(r.IntN(999))/10, r.IntN(2) == 0, r.IntN(500), r.IntN(500), r.IntN(20)-5, word("common", "rare"), word("fire", "frost"))
		}
		kits[k] = kits[k][1:]
	}
	return kits
})

func kitOf(group string) []byte { return kits()[int(fraction(group)*float64(len(kits())))] }

// restate checks an attempt at one of the studio's functions, and gives it in the samples' terms.
func (r *run) restate(a client.Attempt) client.Attempt {
	req := &a.Request
	function := req.Function
	if req.Function = sampleOf(function); req.Function == function {
		return a
	}
	var wrong error
	switch {
	case a.Err != nil:
	case req.Method == "list":
		a.Reply.Result, wrong = embersIn(a.Reply.Result, kitOf(req.Group))
	case req.Method == "get":
		a.Reply.Result, wrong = totalOf(a.Reply.Result)
	case req.Method == "around":
		wrong = checkNearest(req.Argument, a.Reply.Result)
	case req.Method == "everyone":
		wrong = checkAround(req.Argument, a.Reply.Result)
	}
	if req.Method == r.aroundMethod() {
		circle := fmt.Appendf(nil, `{"metres":%d,`, aroundMetres)
		if req.Method == "around" {
			circle = fmt.Appendf(circle, `"limit":%d,`, aroundLimit)
		}
		req.Method, req.Argument = "nearby", append(circle, req.Argument[1:]...)
	}
	if wrong != nil {
		r.wrongOnce.Do(func() { r.ledger.problem("%s/%s gave a wrong answer: %v", function, req.Group, wrong) })
	}
	return a
}

// embersIn requires a list to hold the kit, byte for byte, after at most the embers.
func embersIn(list, kit []byte) ([]byte, error) {
	head, found := bytes.CutSuffix(bytes.TrimSuffix(list, []byte("]}")), kit)
	var rest struct {
		Items []struct {
			ID    string
			Count int64
		}
	}
	if !found || json.Unmarshal(slices.Concat(bytes.TrimSuffix(head, []byte(",")), []byte("]}")), &rest) != nil {
		return []byte(`{}`), fmt.Errorf("its items are not those that it was given: %.300s", list)
	}
	counts := map[string]int64{}
	for _, item := range rest.Items {
		counts[item.ID] += item.Count
	}
	return json.Marshal(map[string]any{"items": counts})
}

// totalOf requires a board to be in order, with no member twice, and to account for its total.
func totalOf(text []byte) ([]byte, error) {
	type place struct {
		Member string
		N      int64
	}
	var board struct {
		Total int64
		Top   []place
	}
	err := json.Unmarshal(text, &board)
	left, members := board.Total, map[string]bool{}
	for _, p := range board.Top {
		left, members[p.Member] = left-p.N, true
	}
	full := len(board.Top) == boardPlaces && board.Top[boardPlaces-1].N > 0
	sorted := slices.IsSortedFunc(board.Top, func(a, b place) int { return cmp.Compare(b.N, a.N) })
	if !sorted || len(members) != len(board.Top) || len(members) > boardPlaces || left < 0 || left > 0 && !full {
		err = errors.Join(err, fmt.Errorf("its best members don't fit its total: %.300s", text))
	}
	return fmt.Appendf(nil, `{"total":%d}`, board.Total), err
}

type position struct{ Lat, Lon float64 }

func positionsIn(argument, text []byte) (here position, players []position, err error) {
	var found struct{ Players []position }
	err = errors.Join(json.Unmarshal(argument, &here), json.Unmarshal(text, &found))
	return here, found.Players, err
}

// checkNearest requires no more players than the limit, all within the radius, and the nearest first.
func checkNearest(argument, text []byte) error {
	here, players, err := positionsIn(argument, text)
	if len(players) > aroundLimit {
		return fmt.Errorf("%d players are among the nearest %d", len(players), aroundLimit)
	}
	const metresPerDegree, rounding = 111_195.08, 0.002
	last := 0.0
	for _, p := range players {
		metres := math.Hypot(p.Lat-here.Lat, (p.Lon-here.Lon)*math.Cos((here.Lat+p.Lat)*math.Pi/360)) * metresPerDegree
		if metres > aroundMetres+rounding || metres < last-rounding {
			return fmt.Errorf("a player %.3f m from %s is among the nearest, after one at %.3f m", metres, argument, last)
		}
		last = metres
	}
	return err
}

func checkAround(argument, text []byte) error {
	here, players, err := positionsIn(argument, text)
	if err != nil {
		return err
	}
	const metresPerDegree = 111_195
	for _, p := range players {
		if metres := math.Hypot(p.Lat-here.Lat, (p.Lon-here.Lon)*math.Cos(here.Lat*math.Pi/180)) * metresPerDegree; metres > aroundMetres+1e-6 {
			return fmt.Errorf("a player %.1f m from %s is among those around it", metres, argument)
		}
	}
	return nil
}
