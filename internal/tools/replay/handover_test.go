package replay

import (
	"encoding/json"
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

func TestLuggageThatComesAfterTheEndIsStillChecked(t *testing.T) {
	inventory, tile := call.Group{Function: "inventory", Name: "p7"}, call.Group{Function: "presence", Name: "tile"}
	const writtenAt = 3
	bags, _ := json.Marshal(luggage{Player: 7, Groups: []belonging{
		{Function: inventory.Function, Name: inventory.Name, Reread: true, Total: &report.Total{Low: 5, High: 5}},
		{Function: tile.Function, Name: tile.Name, Reread: true, Entry: writtenAt, Sightings: []sighting{{}}},
	}})
	mailbox, _ := json.Marshal(map[string]any{"values": map[string]string{"7@1s": string(bags)}})
	node := apitest.Start(t, "a").Nodes[0]
	node.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Result: mailbox}) })
	r := &run{ctx: t.Context(), net: &network{entries: [][]client.Entry{{{URL: node.URL}}}}, auditors: client.NewPool(client.Config{Token: apitest.AdminToken})}
	defer r.auditors.Close()
	r.ledger = &ledger{tally: report.NewTally(report.Run{}), accounts: map[call.Group]*account{}}
	l := &lanternfield{run: r, travellers: map[int]*player{7: {phone: &phone{}, number: 7}}, fetched: map[string]*luggage{}}

	l.claimLeftLuggage()
	l.claimLeftLuggage()
	unread := r.ledger.takeUnread(func(*account) bool { return true })
	if got := r.ledger.tally; len(unread) != 2 || got.Events[takenIn] != 1 || got.Total(inventory.String()).Low != 5 {
		t.Fatalf("%v are to be read, after %v", unread, got.Events)
	}
	if entries := r.ledger.accounts[tile].entries; !slices.Equal(entries, []int{writtenAt}) {
		t.Errorf("the neighbourhood is read at %v", entries)
	}
}
