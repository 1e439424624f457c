package local

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/samples"
)

func TestAClusterIsNotUpWhileItsSamplesAreYetToBeReplaced(t *testing.T) {
	const firstRelease = "f89dd147eb5070e10371b5f00ed3561eba0d1ee541f3c2c4db0199f911808980"
	for module, up := range map[string]bool{firstRelease: false, samples.Hash(): true, "the operator's own": true} {
		var deployed schema.Functions
		for _, name := range samples.Names() {
			deployed.Functions = append(deployed.Functions, client.Deployment{Name: name, Code: function.Code{Module: module}, Manifest: function.Manifest{Level: call.Strict}})
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(deployed) }))
		if err := TakesCalls(t.Context(), client.NewAdmin(node.URL, client.Config{Token: "token"})); (err == nil) != up {
			t.Errorf("with the module %.8s: %v", module, err)
		}
		node.Close()
	}
}
