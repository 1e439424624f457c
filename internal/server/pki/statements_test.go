package pki

import "testing"

func TestAStatementCountsOnlyInItsOwnCluster(t *testing.T) {
	own, _ := NewAuthority()
	other, _ := NewAuthority()
	statement := []byte("statement")
	signature := own.SignFor("first", statement)
	if !own.Root.SignedFor("first", statement, signature) {
		t.Error("its own signature is refused")
	}
	if own.Root.SignedFor("second", statement, signature) || other.Root.SignedFor("first", statement, signature) ||
		own.Root.SignedFor("first", []byte("another"), signature) || own.Root.SignedFor("first", statement, nil) {
		t.Error("a false signature passes")
	}
}
