package client_test

import (
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
)

func TestNoTokenIsMintedUnderAnotherName(t *testing.T) {
	admin := client.NewAdmin(apitest.Start(t, "a").Nodes[0].URL, client.Config{Token: apitest.AdminToken})
	if token, err := admin.MintToken(t.Context(), "a\xff", 0); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
		t.Errorf("got %v, %v", token, err)
	}
}
