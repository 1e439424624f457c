package api_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
)

var encode = base64.RawURLEncoding.EncodeToString

// A loginKey signs tokens whose JSON a test spells out.
type loginKey struct {
	id      string
	private ed25519.PrivateKey
}

func newLoginKey(id string) loginKey {
	_, private, _ := ed25519.GenerateKey(nil)
	return loginKey{id, private}
}

func (k loginKey) jwk(more string) string {
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q%s}`, k.id, encode(k.private.Public().(ed25519.PublicKey)), more)
}

func (k loginKey) sign(moreHeader, claims string) string {
	text := encode(fmt.Appendf(nil, `{"alg":"EdDSA","kid":%q%s}`, k.id, moreHeader)) + "." + encode([]byte("{"+claims+"}"))
	return text + "." + encode(ed25519.Sign(k.private, []byte(text)))
}

func claimsOf(player string, lasts time.Duration) string {
	return fmt.Sprintf(`"sub":%q,"iss":"game","aud":"tagalong","exp":%d`, player, time.Now().Add(lasts).Unix())
}

func (k loginKey) token() string { return k.sign("", claimsOf("alice", time.Hour)) }

func keySet(keys ...string) string { return `{"keys":[` + strings.Join(keys, ",") + `]}` }

func pasteKeys(t *testing.T, n *apitest.Node, keys ...string) answer {
	t.Helper()
	return request(t, n, "PUT /v1/players", `{"issuer":"game","audience":"tagalong","jwks":`+keySet(keys...)+`}`)
}

// A loginService serves a key set while it has answers left.
type loginService struct {
	keys             atomic.Value
	answers, fetches atomic.Int64
}

const countless = 1 << 30

func startLogin(t *testing.T, n *apitest.Node, answers int64, key loginKey) *loginService {
	l := new(loginService)
	l.keys.Store(keySet(key.jwk("")))
	l.answers.Store(answers)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if l.fetches.Add(1); l.answers.Add(-1) < 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		time.Sleep(50 * time.Millisecond)
		_, _ = fmt.Fprint(w, l.keys.Load())
	}))
	t.Cleanup(server.Close)
	request(t, n, "PUT /v1/players", fmt.Sprintf(`{"jwks_url":%q,"issuer":"game","audience":"tagalong"}`, server.URL)).want(t, 200)
	return l
}

func crowdGets(t *testing.T, n *apitest.Node, token string, status int) {
	t.Helper()
	var crowd sync.WaitGroup
	for range 20 {
		crowd.Go(func() {
			if a := callAs(t, n, token); a.StatusCode != status {
				t.Errorf("got %s %s, want %d", a.Status, a.body, status)
			}
		})
	}
	crowd.Wait()
}

func TestNamesInTokensAndKeysAreCaseSensitive(t *testing.T) {
	t.Parallel()
	n, key, sealing := apitest.Start(t, "a").Nodes[0], newLoginKey("k"), newLoginKey("sealing")
	pasteKeys(t, n, key.jwk(`,"KID":"other","Use":"enc"`), sealing.jwk(`,"use":"enc","USE":"sig"`)).want(t, 200)
	good := claimsOf("bob", time.Hour)
	callAs(t, n, key.sign("", good+`,"Sub":"alice","ſub":"alice"`)).want(t, 200)
	if got := n.Received()[0].Caller.ID; got != "bob" {
		t.Errorf("the caller is %q", got)
	}
	for name, token := range map[string]string{
		"only Sub":              key.sign("", strings.Replace(good, "sub", "Sub", 1)),
		"a later Exp":           key.sign("", claimsOf("bob", -time.Hour)+`,"Exp":99999999999`),
		"the right Iss":         key.sign("", strings.Replace(good, "game", "other", 1)+`,"Iss":"game"`),
		"the right Aud":         key.sign("", strings.Replace(good, "tagalong", "other", 1)+`,"Aud":"tagalong"`),
		"a critical extension":  key.sign(`,"crit":["x"],"x":1`, good),
		"a key for encryption":  sealing.token(),
		"a subject of a number": key.sign("", good+`,"sub":7`),
	} {
		if a := callAs(t, n, token); a.StatusCode != 401 {
			t.Errorf("a token with %s got %s", name, a.Status)
		}
	}
	request(t, n, "POST /v1/tokens", `{"player":"bob","Player":"alice"}`).want(t, 400)
	request(t, n, "PUT /v1/players", `{"Issuer":"other"}`).want(t, 400)
}

func TestOddKeysDontSpoilASet(t *testing.T) {
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	odd := []string{`{"kty":"RSA","e":"AQAB"}`, `{"kty":"new"}`, `{"kty":"EC","crv":"P-1","x":"AA","y":"AA","kid":7}`, `3`}
	pasteKeys(t, n, odd...).want(t, 400)
	pasteKeys(t, n, append(odd, key.jwk(`,"x5c":["?"]`))...).want(t, 200)
	callAs(t, n, key.token()).want(t, 200)
}

func TestANewLoginKeyLocksNobodyOut(t *testing.T) {
	t.Parallel()
	n, old, next := apitest.Start(t, "a").Nodes[0], newLoginKey("old"), newLoginKey("next")
	login := startLogin(t, n, countless, old)
	callAs(t, n, old.token()).want(t, 200)

	login.keys.Store(keySet(old.jwk(""), next.jwk("")))
	login.answers.Store(0)
	crowdGets(t, n, next.token(), 503)
	callAs(t, n, old.token()).want(t, 200)
	before := login.fetches.Load()
	callAs(t, n, next.sign("", claimsOf("alice", -time.Hour))).want(t, 401)
	if login.fetches.Load() != before {
		t.Error("keys were fetched for an expired token")
	}

	login.answers.Store(countless)
	crowdGets(t, n, next.token(), 200)
	if fetches := login.fetches.Load() - before; fetches > 10 {
		t.Errorf("20 players cost %d fetches", fetches)
	}

	// A key may also change under its name, and then the old one's tokens end.
	remembered, successor := old.token(), newLoginKey("old")
	callAs(t, n, remembered).want(t, 200)
	login.keys.Store(keySet(successor.jwk("")))
	callAs(t, n, successor.token()).want(t, 200)
	callAs(t, n, remembered).want(t, 401)
}

func TestANodeWithoutKeysDoesntBlameTheToken(t *testing.T) {
	t.Parallel()
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	login := startLogin(t, n, 1, key) // which the check of the settings takes
	callAs(t, n, key.token()).want(t, 503)
	login.answers.Store(countless)
	crowdGets(t, n, key.token(), 200)
}

func TestChangingOneSettingKeepsTheOthers(t *testing.T) {
	t.Parallel()
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	login := startLogin(t, n, countless, key)
	callAs(t, n, key.token()).want(t, 200)
	login.answers.Store(0)
	var changes sync.WaitGroup
	for _, update := range []string{`{"calls_per_s":7}`, `{"call_burst":8}`, `{"group_burst":9}`} {
		changes.Go(func() { request(t, n, "PUT /v1/players", update) })
	}
	changes.Wait()
	mint(t, n, "bob")
	callAs(t, n, key.token()).want(t, 200)
	settings := func(line, update string) (s schema.Players) {
		request(t, n, line, update).into(t, &s)
		return s
	}
	if s := settings("GET /v1/players", ""); s.CallsPerSecond != 7 || s.CallBurst != 8 || s.GroupBurst != 9 || s.JWKSURL == "" {
		t.Errorf("after three changes: %+v", s)
	}
	if s := settings("PUT /v1/players", `{"call_burst":null,"jwks":`+keySet(key.jwk(""))+`}`); s.CallBurst != 200 || s.GroupBurst != 9 || s.JWKSURL != "" {
		t.Errorf("after a null and pasted keys: %+v", s)
	}
	request(t, n, "PUT /v1/players", `{"issuer":null}`).want(t, 400)
	if s := settings("PUT /v1/players?replace=true", `{"call_burst":1}`); s.GroupBurst != 50 || s.JWKS != nil {
		t.Errorf("after a replacement: %+v", s)
	}
}

func TestTwoSubjectsAreNeverOnePlayer(t *testing.T) {
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	signed := func(subject string) string {
		return key.sign("", claimsOf("x", time.Hour)+`,"nickname":"cut \ud83d","sub":"`+subject+`"`)
	}
	for _, subject := range []string{`a\ud800`, `a\uD801`, `a\udc00\ud800`, `a\ud800\u0041`, `\\\ud800`, `\ufffd\ud800`, "a\xff", "a\xed\xa0\x80"} {
		callAs(t, n, signed(subject)).want(t, 401)
		request(t, n, "POST /v1/tokens", `{"player":"`+subject+`"}`).want(t, 400)
		request(t, n, "POST /v1/names/f", `{"prefix":"`+subject+`"}`).want(t, 400)
	}
	for subject, player := range map[string]string{`a\ufffd`: "a\ufffd", "\ufffd" + `\uD83D\ude00`: "\ufffd😀", `\ufffd\\ud800`: "\ufffd" + `\ud800`} {
		callAs(t, n, signed(subject)).want(t, 200)
		if calls := n.Received(); calls[len(calls)-1].Caller.ID != player {
			t.Errorf("%s called as %q", subject, calls[len(calls)-1].Caller.ID)
		}
	}
}

func TestAKeyWithNoIDFitsAnyToken(t *testing.T) {
	n, key, named := apitest.Start(t, "a").Nodes[0], newLoginKey("k"), newLoginKey("named")
	pasteKeys(t, n, strings.Replace(key.jwk(""), `"kid":"k",`, "", 1), named.jwk("")).want(t, 200)
	callAs(t, n, key.token()).want(t, 200)
	callAs(t, n, loginKey{"k", named.private}.token()).want(t, 401)
}

func TestEd25519GoesByEitherName(t *testing.T) {
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	for declared, status := range map[string]int{``: 200, `,"alg":"EdDSA"`: 200, `,"alg":"Ed25519"`: 200, `,"alg":"ES256"`: 401} {
		pasteKeys(t, n, key.jwk(declared)).want(t, 200)
		callAs(t, n, key.token()).want(t, status)
		callAs(t, n, key.sign(`,"alg":"Ed25519"`, claimsOf("alice", time.Hour))).want(t, status)
	}
}
