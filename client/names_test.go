package client_test

import (
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
)

func TestSpareNamesFollowTheClientAndAreGivenOnce(t *testing.T) {
	nodes, pool := apitest.Start(t, "a", "b").Nodes, client.NewPool(client.Config{Token: apitest.AdminToken})
	defer pool.Close()
	c := pool.NewClient(client.Options{Entries: []client.Entry{{URL: nodes[0].URL}}})
	names, seen := c.Names("f", "trade"), map[string]bool{}
	for _, n := range nodes {
		c.SetEntries(client.Entry{URL: n.URL})
		apitest.Await(t, "a spare name is from "+n.Name, func() bool {
			name, ok := names.Spare()
			if ok && seen[name] {
				t.Errorf("%s was given twice", name)
			}
			seen[name] = true
			return strings.HasPrefix(name, "trade~"+n.Name)
		})
	}
	for range 5 {
		name, err := names.Next(t.Context())
		if err != nil || seen[name] {
			t.Fatalf("got %q, %v", name, err)
		}
		seen[name] = true
	}
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestAPhoneBetweenTwoCellsKeepsItsSpareNames(t *testing.T) {
	nodes, pool := apitest.Start(t, "a", "b").Nodes, client.NewPool(client.Config{Token: apitest.AdminToken})
	defer pool.Close()
	a, b := client.Entry{Name: "a", URL: nodes[0].URL}, client.Entry{Name: "b", URL: nodes[1].URL}
	c := pool.NewClient(client.Options{Entries: []client.Entry{a, b}})
	defer func() { _ = c.Close() }()
	names := c.Names("f", "trade")
	apitest.Await(t, "it has spare names", func() bool { _, ok := names.Spare(); return ok })
	c.SetEntries(b, a)
	apitest.Await(t, "it is at b", func() bool { return c.Entry() == "b" })
	time.Sleep(2500 * time.Millisecond) // longer than a leap may take
	if name, _ := names.Spare(); !strings.HasPrefix(name, "trade~a") {
		t.Errorf("the spare name is %q", name)
	}
}
