package api_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func mint(t testing.TB, n *apitest.Node, player string) string {
	var token schema.Token
	request(t, n, "POST /v1/tokens", fmt.Sprintf(`{"player":%q}`, player)).into(t, &token)
	return token.Token
}

func callAs(t *testing.T, n *apitest.Node, token string, header ...string) answer {
	t.Helper()
	return request(t, n, "POST /v1/call/f/alice/mine", "", append(header, "Authorization", "Bearer "+token)...)
}

func TestLoginServiceTokens(t *testing.T) {
	c := apitest.Start(t, "a", "b")
	n := c.Nodes[0]
	public, private, _ := ed25519.GenerateKey(nil)
	_, stranger, _ := ed25519.GenerateKey(nil)
	var down atomic.Bool
	login := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		_, _ = fmt.Fprintf(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	defer login.Close()
	sign := func(method jwt.SigningMethod, key any, change jwt.MapClaims) string {
		claims := jwt.MapClaims{"sub": "alice", "iss": "game", "aud": "tagalong", "exp": time.Now().Add(time.Hour).Unix()}
		for name, value := range change {
			if claims[name] = value; value == nil {
				delete(claims, name)
			}
		}
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = "k"
		signed, err := token.SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	good := sign(jwt.SigningMethodEdDSA, private, nil)
	callAs(t, n, good).want(t, 401)

	settings := fmt.Sprintf(`{"jwks_url":%q,"issuer":"game","audience":"tagalong"}`, login.URL)
	request(t, n, "PUT /v1/players", fmt.Sprintf(`{"jwks_url":%q}`, login.URL)).want(t, 400)
	request(t, n, "PUT /v1/players", `{"jwks":{"keys":[]},"issuer":"game","audience":"tagalong"}`).want(t, 400)
	down.Store(true)
	request(t, n, "PUT /v1/players", settings).want(t, 400)
	down.Store(false)
	request(t, n, "PUT /v1/players", settings).want(t, 200)

	callAs(t, n, good).want(t, 200)
	if got := n.Received()[0].Caller; got != (call.Caller{Kind: call.Player, ID: "alice"}) {
		t.Errorf("the caller is %+v", got)
	}
	request(t, n, "GET /v1/groups/f/alice", "", "Authorization", "Bearer "+good).want(t, 403)
	for name, token := range map[string]string{
		"another key":      sign(jwt.SigningMethodEdDSA, stranger, nil),
		"no signature":     sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil),
		"a shared secret":  sign(jwt.SigningMethodHS256, []byte(public), nil),
		"another issuer":   sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"iss": "other"}),
		"another audience": sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"aud": "other"}),
		"no expiry":        sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"exp": nil}),
		"a past expiry":    sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"exp": time.Now().Unix() - 1}),
		"no subject":       sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"sub": nil}),
		"a slash":          sign(jwt.SigningMethodEdDSA, private, jwt.MapClaims{"sub": "alice/x"}),
	} {
		if a := callAs(t, n, token); a.StatusCode != 401 {
			t.Errorf("a token with %s got %s", name, a.Status)
		}
	}

	// A node that has the keys goes on without the login service.
	down.Store(true)
	callAs(t, n, good).want(t, 200)

	c.Turn(func() { c.Skew = 2 * time.Hour })
	apitest.Await(t, "the remembered token expires", func() bool { return callAs(t, n, good).StatusCode == 401 })
}

func TestRotationEndsDevelopmentTokens(t *testing.T) {
	c := apitest.Start(t, "a", "b")
	callAs(t, c.Nodes[1], "a.b.c").want(t, 401) // b has now read the settings, before there is a key
	token := mint(t, c.Nodes[0], "alice")
	callAs(t, c.Nodes[1], token).want(t, 200)
	request(t, c.Nodes[0], "POST /v1/credentials/admin/rotate", "").want(t, 200)
	callAs(t, c.Nodes[1], apitest.AdminToken).want(t, 401)
	apitest.Await(t, "the token is refused", func() bool { return callAs(t, c.Nodes[1], token).StatusCode == 401 })
}

func TestPlayersHaveTheirOwnAllowances(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"calls_per_s":0.001,"call_burst":4,"groups_per_hour":0.001,"group_burst":2}`).want(t, 200)
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	n.Script(func(req call.Request, done func(call.Reply)) { done(call.Reply{Created: !req.NoCreate}) })
	for i := range 4 {
		if created := callAs(t, n, alice).want(t, 200).Header.Get(schema.Created) != ""; created != (i < 2) {
			t.Errorf("call %d: created is %v", i, created)
		}
	}
	callAs(t, n, alice).want(t, 429)
	if callAs(t, n, bob).want(t, 200).Header.Get(schema.Created) == "" {
		t.Error("bob paid for alice's groups")
	}
}

func TestPlayersRequestIDsMustExpire(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice := mint(t, n, "alice")
	now := uuid.Must(uuid.NewV7()).String()
	callAs(t, n, alice, schema.RequestID, now).want(t, 200)
	for _, id := range []string{"purchase-1", uuid.NewString(), "ffffffff" + now[8:], "urn:uuid:" + now} {
		callAs(t, n, alice, schema.RequestID, id).want(t, 400)
		callAs(t, n, apitest.AdminToken, schema.RequestID, id).want(t, 200)
	}
}

func TestBrowsersOfListedOrigins(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	allowed := func(origin string) bool {
		a := request(t, n, "OPTIONS /v1/call/f/g/get", "", "Authorization", "", "Origin", origin,
			"Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization,idempotency-key,tagalong-bulk,tagalong-session")
		return a.want(t, 204).Header.Get("Access-Control-Allow-Origin") != ""
	}
	if !allowed("https://other.example") {
		t.Error("the default refuses an origin")
	}
	request(t, n, "PUT /v1/players", `{"origins":["https://game.example"]}`).want(t, 200)
	apitest.Await(t, "only the listed origin is allowed", func() bool { return allowed("https://game.example") && !allowed("https://other.example") })
	request(t, n, "GET /v1/socket", "", "Origin", "https://other.example", "Sec-WebSocket-Protocol", "tagalong.v1").want(t, 403)
	if a := request(t, n, "POST /v1/call/f/g/get", "", "Origin", "https://game.example"); a.Header.Get("Access-Control-Expose-Headers") == "" {
		t.Error("a page can't read the session")
	}
}
