package cli

import (
	"strings"
	"testing"

	"tagalong/internal/archives"
)

func TestARefusedImportNamesTheFunctionToGive(t *testing.T) {
	if err := handOver(&archives.Archive{Function: "wallet"}, "shop", "purse"); err == nil || !strings.Contains(err.Error(), "--from wallet") {
		t.Errorf("got %v", err)
	}
}
