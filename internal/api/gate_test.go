package api_test

import (
	"errors"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
)

func TestAGroupsDataLeavesOnlyUnderATokenThatTheRootConfirms(t *testing.T) {
	for _, path := range []string{"archive", "failed"} {
		n := apitest.Start(t, "e1").Nodes[0]
		request(t, n, "PUT /v1/groups/f/g", `{"consistency":"strict"}`).want(t, 200)
		request(t, n, "GET /v1/groups/f/g/"+path, "").want(t, 200)
		n.Turn(func() { n.OnCatchUp = func() error { return errors.New("no quorum") } })
		request(t, n, "GET /v1/groups/f/g/"+path, "").want(t, 503)
		n.Turn(func() {
			n.OnCatchUp = func() error {
				_, _ = n.Rotate(t.Context(), schema.AdminCredential, "")
				return nil
			}
		})
		request(t, n, "GET /v1/groups/f/g/"+path, "").want(t, 401)
	}
}
