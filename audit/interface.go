package main

import (
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
)

// An examiner takes a healthy default city through the interface, rule by rule.
type examiner struct {
	*cluster
	lock  sync.Mutex
	turn  int
	found findings
}

var levels = []string{"strict", "bounded", "causal"}

func checkInterface(c *cluster) findings {
	e := &examiner{cluster: c, found: findings{}}
	for _, part := range []func(){
		e.samples, e.groups, e.names, e.tokens, e.badInput, e.requestIDs, e.moves, e.limits,
		e.help, e.rosterFile, e.groupCommands, e.faultCommands, e.noQuorum, e.deploy, e.replay, e.cityFiles,
	} {
		part()
	}
	return e.found
}

func (e *examiner) expect(met bool, format string, args ...any) {
	if met {
		return
	}
	e.lock.Lock()
	defer e.lock.Unlock()
	e.found.add(asWritten, "%s: %.600s", rule(), fmt.Sprintf(format, args...))
}

// rule names the line of the examiner's current part.
func rule() string {
	var last string
	for depth := 2; ; depth++ {
		pc, file, line, ok := runtime.Caller(depth)
		if !ok || !strings.Contains(runtime.FuncForPC(pc).Name(), "examiner") && last != "" {
			return last
		}
		last = fmt.Sprint(file[strings.LastIndex(file, "/")+1:], ":", line)
	}
}

// ask sends each request to the next node, since any node is an entry for any group.
func (e *examiner) ask(verb, path, body string, headers ...string) reply {
	e.lock.Lock()
	e.turn++
	entry := e.nodes[e.turn%len(e.nodes)].Name
	e.lock.Unlock()
	return e.send(15*time.Second, entry, verb, path, body, headers...)
}

func (e *examiner) call(path, body string, headers ...string) reply {
	return e.ask("POST", "/v1/call/"+path, body, headers...)
}

func (e *examiner) create(group, level string) reply {
	return e.ask("PUT", "/v1/groups/"+group, `{"consistency":"`+level+`"}`)
}

func decode(text string) (value any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

func (e *examiner) gives(got reply, want string) reply {
	e.expect(got.status == 200 && reflect.DeepEqual(decode(got.body), decode(want)), "want %.100s, got %d %s", want, got.status, got.body)
	return got
}

func (e *examiner) succeeds(got reply) reply {
	e.expect(got.status/100 == 2, "want 2xx, got %d %s", got.status, got.body)
	return got
}

// refused expects a proper problem that changed nothing.
func (e *examiner) refused(got reply, statuses ...int) {
	p, malformed := got.problem()
	e.expect(slices.Contains(statuses, got.status) && malformed == "" && p.Applied == "no", "want %v, got %d %s", statuses, got.status, got.body)
}

// visitor returns a way to call one group's methods that carries the session along.
func (e *examiner) visitor(group string) func(method, body string, headers ...string) reply {
	session := ""
	return func(method, body string, headers ...string) reply {
		got := e.call(group+"/"+method, body, append(headers, "Tagalong-Session", session)...)
		if next := got.header.Get("Tagalong-Session"); next != "" {
			session = next
		}
		return got
	}
}

func (e *examiner) samples() {
	bag := e.visitor("inventory/alice")
	e.gives(bag("list", ""), `{"items":{}}`)
	e.refused(bag("spend", `{"item":"gem","n":1}`), 422)
	e.gives(bag("grant", `{"item":"gem","n":5}`), `{"count":5}`)
	e.gives(bag("spend", ` { "n" : 2, "other": [1, {"n": 9}], "item" : "g\u0065m" }`+"\n"), `{"count":3}`)
	e.refused(bag("spend", `{"item":"gem","n":4}`), 422)
	e.refused(bag("spend", `{"item":"gem","n":-1}`), 422)
	e.refused(bag("grant", `{"item":"gem","n":9223372036854775807}`), 422)
	e.gives(bag("list", `null`), `{"items":{"gem":3}}`)

	team := e.visitor("score/red")
	e.gives(team("get", `{}`), `{"total":0}`)
	e.gives(team("add", `{"n":-9223372036854775808}`), `{"total":-9223372036854775808}`)
	e.refused(team("add", `{"n":-1}`), 422)
	e.gives(team("add", `{"n":9223372036854775807}`), `{"total":-1}`)

	square := e.visitor("presence/square")
	e.gives(square("nearby", `{"limit":5}`), `{"players":[]}`)
	e.gives(square("update", `{"player":"ann \"é\"","lat":52.52,"lon":-13.4}`), `{}`)
	e.gives(square("update", `{"player":"bo","lat":0,"lon":1e-7}`), `{}`)
	e.gives(square("nearby", `{"limit":1}`), `{"players":[{"player":"ann \"é\"","lat":52.52,"lon":-13.4}]}`)
	e.gives(square("leave", `{"player":"ann \"é\""}`), `{}`)
	e.gives(square("leave", `{"player":"nobody"}`), `{}`)
	e.gives(square("nearby", `{"limit":9}`), `{"players":[{"player":"bo","lat":0,"lon":1e-7}]}`)

	for function, level := range map[string]string{"inventory/alice": "strict", "score/red": "bounded", "presence/square": "causal"} {
		l, _ := e.inspect("n-e01", function)
		e.expect(l.Consistency == level, "%s is %+v", function, l)
	}
	each(levels, e.keyValues)
}

func (e *examiner) keyValues(level string) {
	e.succeeds(e.create("kv/all-"+level, level))
	kv := e.visitor("kv/all-" + level)
	e.gives(kv("dump", `{}`), `{"values":{},"counts":{}}`)
	e.gives(kv("get", `{"key":"a"}`), `{"value":null}`)
	e.gives(kv("count", `{"key":"a"}`), `{"count":0}`)
	e.gives(kv("cas", `{"key":"a","old":"","new":"x"}`), `{"swapped":false}`)
	e.gives(kv("cas", `{"key":"a","old":null,"new":""}`), `{"swapped":true}`)
	e.gives(kv("cas", `{"key":"a","old":null,"new":"y"}`), `{"swapped":false}`)
	e.gives(kv("cas", `{"key":"a","old":"","new":"z"}`), `{"swapped":true}`)
	e.gives(kv("put", `{"key":"","value":"\u0000\n\ud83d\ude00<\\"}`), `{}`)
	e.gives(kv("put", `{"key":"b","value":"gone"}`), `{}`)
	e.gives(kv("delete", `{"key":"b"}`), `{}`)
	e.gives(kv("delete", `{"key":"never"}`), `{}`)
	e.gives(kv("add", `{"key":"a","n":9007199254740993}`), `{"count":9007199254740993}`)
	e.refused(kv("add", `{"key":"a","n":9223372036854775807}`), 422)
	if level == "bounded" {
		time.Sleep(bound)
	}
	e.gives(kv("dump", `{}`), `{"values":{"a":"z","":"\u0000\n😀<\\"},"counts":{"a":9007199254740993}}`)
}

func (e *examiner) groups() {
	e.refused(e.ask("GET", "/v1/groups/kv/absent", ""), 404)
	e.refused(e.call("kv/absent/nothing", `{}`), 404)
	e.refused(e.call("kv/absent/Get", `{"key":"a"}`), 404)
	e.refused(e.call("KV/absent/get", `{"key":"a"}`), 404)
	e.refused(e.create("nothing/absent", "strict"), 404)
	e.refused(e.ask("GET", "/v1/groups/nothing/absent", ""), 404)
	e.refused(e.ask("POST", "/v1/groups/kv/absent/move", `{"to":"n-e01"}`), 404)
	for _, body := range []string{`{"consistency":"eventual"}`, `{"consistency":"Strict"}`, `{"consistency":""}`, `{"consistency":1}`, `{}`, ``, `{`, `[]`, `null`} {
		e.refused(e.ask("PUT", "/v1/groups/kv/absent", body), 400)
	}
	e.refused(e.call("kv/absent/dump", `{}`, "Authorization", ""), 401)
	e.refused(e.ask("GET", "/v1/groups/kv/absent", ""), 404)

	for _, level := range levels {
		for _, group := range []string{"kv/made-" + level, "score/made-" + level} {
			e.succeeds(e.create(group, level))
			got := e.ask("GET", "/v1/groups/"+group, "")
			fields, _ := decode(got.body).(map[string]any)
			l, _ := e.inspect("n-e02", group)
			e.expect(l.Consistency == level && len(l.Replicas) >= 3 && slices.Contains(l.Replicas, l.Owner) &&
				fields["copies"] != nil && fields["moves"] != nil && fields["bytes"] != nil, "%s is %s", group, got.body)
			e.succeeds(e.create(group, level))
			e.refused(e.create(group, levels[(slices.Index(levels, level)+1)%3]), 409)
		}
	}
	for round := range 10 { // of creations that race, only those of one level succeed
		group := fmt.Sprint("kv/raced", round)
		each(slices.Concat(levels, levels), func(level string) {
			got := e.create(group, level)
			l, _ := e.inspect("n-e03", group)
			e.expect(got.status/100 == 2 && l.Consistency == level || got.status == 409 && l.Consistency != level, "%s: %d, then %+v", level, got.status, l)
		})
	}
}

func (e *examiner) names() {
	names := []string{"a", "A", "a/b", "a%2Fb", "a b", "a+b", "a?b#c", "é", "e\u0301", "😀", "a\x00b", "a\nb", "/", "a/", "a/move", "move", "...", ".", "..", "$root", strings.Repeat("n", 512)}
	escape := func(name string) string { return "kv/" + strings.ReplaceAll(url.PathEscape(name), ".", "%2E") }
	each(names, func(name string) {
		e.gives(e.call(escape(name)+"/add", `{"key":"k","n":1}`), `{"count":1}`)
		e.succeeds(e.create(escape(name), "strict"))
		e.succeeds(e.ask("POST", "/v1/groups/"+escape(name)+"/move", `{"to":"n-e02"}`))
		e.succeeds(e.ask("GET", "/v1/groups/"+escape(name), ""))
	})
	e.gives(e.call("%6Bv/%61/c%6Funt?ignored=1", `{"key":"k"}`), `{"count":1}`)
	e.gives(e.call("inventory/a/list", `{}`), `{"items":{}}`)
	for _, path := range []string{"kv/%FF/dump", "kv//dump", "kv/a/", "kv/a", "kv/a/b/dump", "kv/" + strings.Repeat("n", 5000) + "/dump"} {
		e.refused(e.call(path, `{}`), 400, 404)
	}
	e.refused(e.ask("GET", "/v1/nothing", ""), 404)
	e.refused(e.ask("GET", "/v1/call/kv/a/dump", ""), 400, 404, 405)
}

func (e *examiner) tokens() {
	token := e.running.Load().Token
	for _, header := range []string{"", "Bearer", "Bearer wrong", "Bearer " + token + "x", "Bearer " + token[:len(token)-1], "Basic " + token, token} {
		for _, request := range [][2]string{
			{"POST", "/v1/call/kv/a/dump"}, {"POST", "/v1/call/nothing/a/dump"}, {"GET", "/v1/groups/kv/a"}, {"PUT", "/v1/groups/kv/a"},
			{"POST", "/v1/groups/kv/a/move"}, {"GET", "/metrics"},
		} {
			e.refused(e.ask(request[0], request[1], "", "Authorization", header), 401)
		}
	}
	e.succeeds(e.call("kv/a/dump", `{}`, "Authorization", "bearer "+token))
	for _, n := range e.nodes {
		e.expect(e.ready(n.Name), "%s is not ready", n.Name)
	}
	metrics := e.ask("GET", "/metrics", "")
	e.expect(strings.HasPrefix(metrics.header.Get("Content-Type"), "text/plain") && strings.Contains(metrics.body, "# TYPE tagalong_"), "%v", metrics)

	player := "Bearer " + strings.TrimSpace(e.runs("token", "alice"))
	e.succeeds(e.call("inventory/alice/list", `{}`, "Authorization", player))
	e.refused(e.call("inventory/bob/list", `{}`, "Authorization", player), 403)
	e.refused(e.call("inventory/alice/grant", `{"item":"gem","n":1}`, "Authorization", player), 403)
	e.refused(e.ask("POST", "/v1/groups/inventory/alice/move", `{"to":"n-e01"}`, "Authorization", player), 403)
}

func (e *examiner) badInput() {
	for _, body := range []string{
		``, `{`, `[]`, `7`, `{"key":"k"}`, `{"n":1}`, `{"key":7,"n":1}`, `{"key":"k","n":"1"}`, `{"key":"k","n":1.5}`, `{"key":"k","n":null}`,
		`{"key":"k","n":9223372036854775808}`, `{"key":"k","n":1}}`, `{"key":"k","n":01}`, "\xff\xfe", strings.Repeat("[", 60000),
	} {
		e.refused(e.call("kv/picky/add", body), 400, 422)
	}
	for _, timeout := range []string{"soon", "-1", "1.5"} {
		e.refused(e.call("kv/picky/add", `{"key":"k","n":1}`, "Tagalong-Timeout-Ms", timeout), 400)
	}
	e.gives(e.call("kv/picky/dump", `{}`, "Tagalong-Timeout-Ms", "9223372036854775807"), `{"values":{},"counts":{}}`)
	for _, kind := range []string{"application/json", "text/plain", "application/x-www-form-urlencoded"} {
		e.gives(e.call("kv/picky/count", `{"key":"k"}`, "Content-Type", kind, "Expect", "100-continue"), `{"count":0}`)
	}
	// A session that is damaged, or another group's, may be refused or ignored.
	foreign := e.call("presence/elsewhere/update", `{"player":"x","lat":1,"lon":1}`).header.Get("Tagalong-Session")
	for _, session := range []string{"nonsense", "!", ",", foreign, foreign[:len(foreign)/2]} {
		for path, want := range map[string]string{"kv/picky/dump": `{"values":{},"counts":{}}`, "presence/picky/nearby": `{"players":[]}`} {
			if got := e.call(path, `{}`, "Tagalong-Session", session); got.status == 200 {
				e.gives(got, want)
			} else {
				e.refused(got, 400)
			}
		}
	}
}

// uuidAt makes a UUIDv7 as a clock that is off by that much would.
func uuidAt(skew time.Duration) string {
	stamp := fmt.Sprintf("%012x", time.Now().Add(skew).UnixMilli())
	return stamp[:8] + "-" + stamp[8:] + uuid.Must(uuid.NewV7()).String()[13:]
}

func (e *examiner) requestIDs() {
	const key, one = "Idempotency-Key", `{"key":"k","n":1}`
	ids := []string{uuidAt(0), strings.ToUpper(uuidAt(0)), uuidAt(-30 * time.Second), uuidAt(24 * time.Hour), uuid.NewString(), "x", "X", `"a b", é`, strings.Repeat("i", 256), strings.Repeat("i", 2000)}
	each(levels, func(level string) {
		group := "kv/ids-" + level
		e.succeeds(e.create(group, level))
		kv := e.visitor(group)
		for i, id := range ids {
			want := fmt.Sprintf(`{"count":%d}`, i+1)
			first := e.gives(kv("add", one, key, id), want)
			e.succeeds(e.ask("POST", "/v1/groups/"+group+"/move", `{"to":"`+e.nodes[i].Name+`"}`))
			again := e.gives(kv("add", one, key, id), want)
			for _, name := range []string{"Tagalong-Node", "Tagalong-Epoch", "Tagalong-Version", "Tagalong-Saved"} {
				e.expect(level != "strict" || first.header.Get(name) == again.header.Get(name), "%s: %v, then %v", name, first.header, again.header)
			}
			e.refused(kv("add", `{"key":"k","n":2}`, key, id), 409)
			e.refused(kv("delete", one, key, id), 409)
			e.refused(kv("count", one, key, id), 409)
		}
		e.gives(kv("cas", `{"key":"v","old":"a","new":"b"}`, key, "failed"), `{"swapped":false}`)
		e.gives(kv("put", `{"key":"v","value":"a"}`), `{}`)
		e.gives(kv("cas", `{"key":"v","old":"a","new":"b"}`, key, "failed"), `{"swapped":false}`)
	})
	bag := e.visitor("inventory/ids")
	e.refused(bag("spend", `{"item":"gem","n":1}`, key, "x", "Tagalong-Fresh-Key", "1"), 422)
	repeat, _ := bag("spend", `{"item":"gem","n":1}`, key, "x").problem()
	e.expect(repeat.Code == "function_error" && repeat.Applied == "unknown", "the repeat of a refused spend gets %v", repeat)
	e.gives(bag("grant", `{"item":"gem","n":1}`), `{"count":1}`)
	e.gives(bag("spend", `{"item":"gem","n":1}`, key, "x"), `{"count":0}`)
	e.gives(bag("spend", `{"item":"gem","n":1}`, key, "x"), `{"count":0}`)
	each(e.nodes, func(node) { e.gives(e.call("kv/at-once/add", one, key, ids[0]), `{"count":1}`) })
	if late := e.call("kv/at-once/add", one, key, uuidAt(-time.Hour)); late.status != 200 {
		e.refused(late, 410)
	}
}

func (r reply) number(header string) uint64 {
	n, _ := strconv.ParseUint(r.header.Get(header), 10, 64)
	return n
}

func (e *examiner) moves() {
	each(levels, func(level string) {
		group := "kv/moved-" + level
		e.succeeds(e.create(group, level))
		kv := e.visitor(group)
		last := kv("add", `{"key":"k","n":1}`)
		for i, n := range e.nodes {
			before, _ := e.inspect(n.Name, group)
			for range 2 {
				e.succeeds(e.ask("POST", "/v1/groups/"+group+"/move", `{"to":"`+n.Name+`"}`))
			}
			l, _ := e.inspect(e.nodes[(i+7)%len(e.nodes)].Name, group)
			e.expect(l.Owner == n.Name && slices.Contains(l.Replicas, n.Name) && len(l.Replicas) >= 3 && l.Bytes > 0 &&
				(l.Moves > before.Moves || before.Owner == n.Name), "moved to %s: %+v, then %+v", n.Name, before, l)
			got := e.gives(kv("add", `{"key":"k","n":1}`), fmt.Sprintf(`{"count":%d}`, i+2))
			e.expect(level != "strict" || got.header.Get("Tagalong-Node") == n.Name && got.number("Tagalong-Version") > last.number("Tagalong-Version") &&
				(got.number("Tagalong-Epoch") > last.number("Tagalong-Epoch") || before.Owner == n.Name), "moved to %s: %v, then %v", n.Name, last.header, got.header)
			last = got
		}
		e.refused(e.ask("POST", "/v1/groups/"+group+"/move", `{"to":"nobody"}`), 400, 404)
		for _, body := range []string{``, `{}`, `{"to":7}`} {
			e.refused(e.ask("POST", "/v1/groups/"+group+"/move", body), 400)
		}
	})
}

func (e *examiner) limits() {
	const frame = len(`{"key":"000","value":""}`)
	value := strings.Repeat("v", 64<<10-frame)
	each(levels, func(level string) {
		group := "kv/large-" + level
		e.succeeds(e.create(group, level))
		kv := e.visitor(group)
		put := func(i int) reply { return kv("put", fmt.Sprintf(`{"key":"%03d","value":"%s"}`, i, value)) }
		for i := range 65 {
			e.gives(put(i), `{}`)
		}
		e.succeeds(e.ask("POST", "/v1/groups/"+group+"/move", `{"to":"n-e09"}`))
		e.gives(kv("get", `{"key":"000"}`), `{"value":"`+value+`"}`)
		all := e.succeeds(kv("dump", `{}`))
		e.expect(len(all.body) > 4<<20 || level == "bounded", "the dump of %s has %d bytes", group, len(all.body))
		e.refused(kv("put", `{"key":"k","value":"`+strings.Repeat("v", 2<<20)+`"}`), 413)
		got := put(65)
		for i := 66; got.status == 200 && i < 200; i++ {
			got = put(i)
		}
		e.refused(got, 413, 422)
		e.gives(kv("delete", `{"key":"000"}`), `{}`)
	})
	long := strings.Repeat("k", 64<<10-frame)
	e.gives(e.call("kv/long-key/put", `{"key":"`+long+`","value":"v"}`), `{}`)
	e.gives(e.call("inventory/long-key/grant", `{"item":"`+long+`","n":1}`), `{"count":1}`)
}

// noQuorum cuts an owner off alone, and then all of its voters from each other.
func (e *examiner) noQuorum() {
	const hurry = "Tagalong-Timeout-Ms"
	for _, level := range levels[:2] {
		group := "kv/cut-" + level
		e.succeeds(e.create(group, level))
		e.gives(e.call(group+"/add", `{"key":"k","n":1}`), `{"count":1}`)
		l, _ := e.inspect("n-e01", group)
		e.runs("fault", "partition", l.Owner)
		time.Sleep(bound)
		for _, request := range [][2]string{{"/v1/call/" + group + "/add", `{"key":"k","n":1}`}, {"/v1/call/" + group + "/dump", `{}`},
			{"/v1/call/kv/unborn/dump", `{}`}, {"/v1/groups/" + group + "/move", `{"to":"` + l.Owner + `"}`}} {
			began := time.Now()
			got := e.send(15*time.Second, l.Owner, "POST", request[0], request[1], hurry, "300")
			_, malformed := got.problem()
			e.expect(got.status >= 503 && malformed == "" && time.Since(began) < 1500*time.Millisecond, "%s after %v: %v", request[0], time.Since(began), got)
		}
		e.runs(append([]string{"fault", "partition"}, l.Replicas...)...)
		got := e.call(group+"/add", `{"key":"k","n":1}`, hurry, "1000")
		e.expect(got.status >= 503, "with each voter alone: %v", got)
		e.runs("fault", "partition", strings.Join(l.Replicas, ",")) // replaces the last
		e.succeeds(e.send(15*time.Second, l.Owner, "POST", "/v1/call/"+group+"/add", `{"key":"k","n":1}`))
		e.runs("fault", "heal")
	}
}
