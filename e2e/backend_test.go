package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// TestAStudiosBackend holds the example's two languages to the same answers, and plays the game on each.
func TestAStudiosBackend(t *testing.T) {
	t.Parallel()
	cluster := localtest.Up(t, "far-6")
	for language, scaffold := range map[string][]string{"go": {"init"}, "ts": {"init", "--typescript"}} {
		t.Run(language, func(t *testing.T) {
			if language == "ts" && os.Getenv("TAGALONG_TEST_NPM") == "" {
				t.Skip("set TAGALONG_TEST_NPM=1 to install the JavaScript engine from npm")
			}
			c, dir := cluster.For(t), t.TempDir()
			wantPass(t, c.Run("replay", "steady", "--functions", language, "--players", "40", "--rate", "40", "--duration", "3s", "--json"))

			if r := localtest.Run(t, append(scaffold, dir)...); r.Code != 0 {
				t.Fatal(r)
			}
			for _, name := range []string{"trade", "boss"} {
				main := "main." + language
				source, _ := os.ReadFile(filepath.Join(localtest.Root(), "examples/lanternfield/backend", language, name, main))
				if err := os.WriteFile(filepath.Join(dir, main), source, 0o600); err != nil {
					t.Fatal(err)
				}
				c.Must("deploy", dir, "--name", language+"-"+name)
			}
			entry := c.Names()[0]
			do := func(group, method, argument string, values ...any) string {
				return string(c.MustCall(entry, language+"-"+group, method, fmt.Sprintf(argument, values...)).Body)
			}
			await := func(group, method, argument, want string) {
				t.Helper()
				localtest.Eventually(t, func() error { return sameJSON(do(group, method, "%s", argument), want) })
			}

			do("inventory/ann", "grant", `{"item":"wick","n":5}`)
			do("inventory/bob", "grant", `{"item":"ember","n":3}`)
			for _, end := range []string{"done", "refused"} { // bob can pay once
				terms := `"give":{"player":"ann","item":"wick","n":2},"want":{"player":"bob","item":"ember","n":3}`
				do("trade/"+end, "offer", `{%s}`, terms)
				do("trade/"+end, "accept", `{}`)
				await("trade/"+end, "get", `{}`, fmt.Sprintf(`{%s,"state":%q}`, terms, end))
			}
			await("inventory/ann", "grant", `{"item":"wick","n":0}`, `{"count":3}`)
			await("inventory/ann", "grant", `{"item":"ember","n":0}`, `{"count":3}`)
			await("inventory/bob", "grant", `{"item":"wick","n":0}`, `{"count":2}`)

			var board, around []string
			for i := range 25 {
				do("score/red", "add", `{"member":"p%02d","n":%d}`, i, i*7%25+1)
				board = append(board, fmt.Sprintf(`{"member":"p%02d","n":%d}`, (24-i)*18%25, 25-i))
				position := fmt.Sprintf(`{"player":"p%02d","lat":52.%04d1,"lon":13}`, i, i) // 11 m apart
				do("presence/park", "update", "%s", position)
				around = append(around, position)
			}
			await("score/red", "get", `{}`, `{"total":325,"top":[`+strings.Join(board[:20], ",")+`]}`)
			await("score/red", "rank", `{"member":"p01"}`, `{"rank":18}`)
			for _, method := range []string{"around", "everyone"} {
				await("presence/park", method, `{"lat":52,"lon":13}`, `{"players":[`+strings.Join(around[:18], ",")+`]}`)
			}

			do("boss/park", "hit", `{"player":"ann","n":5}`)
			do("boss/park", "hit", `{"player":"bob","n":9}`)
			await("boss/park", "state", `{}`, `{"health":999999986,"top":[{"player":"bob","n":9},{"player":"ann","n":5}]}`)

			for name, story := range backendStories {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					story(backend{c.For(t), t, language})
				})
			}
		})
	}
}
