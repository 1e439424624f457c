package outward

import "testing"

func TestARequestStaysBelowItsEndpoint(t *testing.T) {
	for path, allowed := range map[string]bool{
		"": true, "/": true, "?a=..": true, "/receipts/a%2Fb?x=1&y=%20": true, "/a..b/...": true,
		"verify": false, "@other.example": false, ".other.example": false, "http://other.example/": false,
		"/..": false, "/a/../..": false, "/%2e%2E/x": false, "/..%2fx": false, "/..;/x": false, `/..\x`: false, "/..%5cx": false,
		"/a b": false, "/a#b": false, "/%zz": false, "/é": false, "/a\r\nHost: x": false, "?a\n": false,
	} {
		if err := CheckRequest("GET", path, "", nil); (err == nil) != allowed {
			t.Errorf("%q: %v", path, err)
		}
	}
	for _, err := range []error{CheckRequest("CONNECT", "", "", nil), CheckRequest("GET", "", "a\r\nb: c", nil), CheckRequest("GET", "", "", []byte("{"))} {
		if err == nil {
			t.Error("a bad method, content type or context passes")
		}
	}
}

func TestBytesThatJSONCannotHoldComeInBase64(t *testing.T) {
	for got, want := range map[string]string{
		string(Response(200, []byte(`"é"`), false, []byte(`{"n":1}`))): `{"status":200,"body":"\"é\"","context":{"n":1}}`,
		string(Response(404, []byte{0xff}, true, nil)):                 `{"status":404,"body":"","body_base64":"/w==","truncated":true}`,
		string(Returned("f", "g", "m", []byte("[1]"))):                 `{"function":"f","group":"g","method":"m","argument":[1]}`,
		string(Returned("f", "g", "m", []byte("hi"))):                  `{"function":"f","group":"g","method":"m","argument_base64":"aGk="}`,
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestATextThatIsCutInsideACharacterStaysText(t *testing.T) {
	const text, want = "é🏮", `{"status":200,"body":"é","truncated":true}`
	for cut := len("é"); cut < len(text); cut++ {
		if got := string(Response(200, []byte(text[:cut]), true, nil)); got != want {
			t.Errorf("%d bytes give %s", cut, got)
		}
	}
}
