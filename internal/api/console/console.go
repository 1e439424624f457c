// Package console serves the operator's page. The page is public and holds no data:
// it asks the API for everything, with the admin token that its user gives it.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page
var files embed.FS

// policy keeps the page, and so the admin token, from every other origin, and lets no text of a user's run as a script.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page under /console/.
func Handler() http.Handler {
	page, _ := fs.Sub(files, "page") // fails only on a malformed name
	serve := http.StripPrefix("/console", http.FileServerFS(page))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		serve.ServeHTTP(w, r)
	})
}
