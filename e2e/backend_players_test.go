package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// A backend is the example's functions in one language, as players call them.
type backend struct {
	*localtest.Cluster
	t        *testing.T
	language string
}

// as calls as the admin if there is no player.
func (b backend) as(player, group, method, argument string, status int) string {
	b.t.Helper()
	var headers []string
	if player != "" {
		headers = []string{"Authorization", "Bearer " + strings.TrimSpace(b.Must("token", player))}
	}
	r := b.Insist(b.Names()[0], b.language+"-"+group, method, argument, headers...)
	if r.Status != status {
		b.t.Errorf("%s's %s %s %.200s gave %.200s; want %d", cmp.Or(player, "the admin"), group, method, argument, r, status)
	}
	return string(r.Body)
}

func (b backend) await(group, method, want string) {
	b.t.Helper()
	localtest.Eventually(b.t, func() error { return sameJSON(b.as("", group, method, `{}`, http.StatusOK), want) })
}

func weapon(id string, count, level int, bound bool) string {
	return fmt.Sprintf(`{"id":%q,"count":%d,"name":"Dawn","kind":"weapon","level":%d,"weight":3.5,"bound":%v,"stats":{"attack":9,"defence":1,"luck":7},"tags":["rare"]}`, id, count, level, bound)
}

func itemList(all []string) string { return `{"items":[` + strings.Join(all, ",") + `]}` }

func (b backend) stock(player string, items ...string) {
	b.as("", "inventory/"+player, "stock", itemList(items), http.StatusOK)
}

func (b backend) holds(player string, items ...string) {
	b.t.Helper()
	b.await("inventory/"+player, "list", itemList(items))
}

// trade swaps one item for another, and waits for the trade's end.
func (b backend) trade(from, give, to, want, end string) {
	b.t.Helper()
	group := "trade/" + from + give + to + want
	terms := fmt.Sprintf(`"give":{"player":%q,"item":%q,"n":1},"want":{"player":%q,"item":%q,"n":1}`, from, give, to, want)
	b.as(from, group, "offer", "{"+terms+"}", http.StatusOK)
	b.as(to, group, "accept", `{}`, http.StatusOK)
	b.await(group, "get", fmt.Sprintf(`{%s,"state":%q}`, terms, end))
}

var backendStories = map[string]func(backend){
	"traded items keep their levels": func(b backend) {
		b.stock("cy", weapon("ring", 1, 5, true), weapon("sword", 1, 50, false))
		b.stock("di", weapon("axe", 1, 7, false), weapon("sword", 2, 1, false))
		b.trade("cy", "ring", "di", "axe", "refused")
		b.trade("cy", "sword", "di", "bow", "refused")
		b.holds("cy", weapon("ring", 1, 5, true), weapon("sword", 1, 50, false))
		b.trade("cy", "sword", "di", "sword", "done")
		b.holds("cy", weapon("ring", 1, 5, true), weapon("sword", 1, 1, false))
		b.holds("di", weapon("axe", 1, 7, false), weapon("sword", 1, 1, false), weapon("sword#2", 1, 50, false))
		b.trade("di", "sword#2", "cy", "sword", "done")
		b.holds("cy", weapon("ring", 1, 5, true), weapon("sword#2", 1, 50, false))
		b.holds("di", weapon("axe", 1, 7, false), weapon("sword", 2, 1, false))
	},
	"a trade with an erased player gives the stake back": func(b backend) {
		b.stock("ed", weapon("sword", 1, 50, false))
		b.stock("flo", weapon("axe", 1, 7, false))
		b.Must("delete", b.language+"-inventory/flo")
		b.trade("ed", "sword", "flo", "axe", "refused")
		b.trade("flo", "axe", "ed", "sword", "refused")
		b.holds("ed", weapon("sword", 1, 50, false))
	},
	"a player's odd arguments harm nobody": func(b backend) {
		refused := func(group, method string, arguments ...string) {
			for _, argument := range arguments {
				b.as("eve", group, method, argument, http.StatusUnprocessableEntity)
			}
		}
		for _, want := range []string{`"player":"cy","item":["jade"]`, `"player":"","item":"jade"`, `"player":"cy","item":"` + strings.Repeat("x", 600) + `"`} {
			refused("trade/odd"+fmt.Sprint(len(want)), "offer", `{"give":{"player":"eve","item":"ash","n":1},"want":{"n":1,`+want+`}}`)
		}
		refused("presence/square", "update", `{"lat":"52","lon":13}`, `{"lat":91,"lon":13}`, `{"lat":52,"lon":1e300}`)
		b.stock("eve", weapon("ash", 1, 1, false))
		refused("inventory/eve", "spend", `{"item":"junk","n":0}`, `{"item":"ash","n":-5}`, `{"item":"ash","n":0.5}`, `{"item":"ash","n":"1"}`, `{"item":["ash"],"n":1}`)
		b.holds("eve", weapon("ash", 1, 1, false))
		refused("boss/cave", "hit", `{"n":-5}`, `{"n":1.5}`, `{"n":"7"}`)
		refused("score/blue", "add", `{"n":-3}`, `{"n":9007199254740991}`)
		b.as("eve", "score/blue", "add", `{"member":"cy","n":2}`, http.StatusOK)
		b.await("score/blue", "get", `{"total":2,"top":[{"member":"eve","n":2}]}`)
	},
}
