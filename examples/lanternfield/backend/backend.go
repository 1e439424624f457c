// Package backend holds a game's functions as a studio would write them, in Go and in TypeScript, for `tagalong replay --functions`.
package backend

import "embed"

// Source has a folder for each language, and in it one for each function.
//
//go:embed go/*/main.go ts/*/main.ts
var Source embed.FS
