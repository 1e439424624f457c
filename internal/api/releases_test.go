package api_test

import (
	"testing"

	"tagalong/internal/api/apitest"
)

func TestAModulesRollbackRefusesAVersionInItsBody(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/functions/f", "next").want(t, 200)
	request(t, n, "POST /v1/functions/f/rollback-module", `{"version":1}`).want(t, 400)
	request(t, n, "POST /v1/functions/f/rollback-module", "").want(t, 200)
}
