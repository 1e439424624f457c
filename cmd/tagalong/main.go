// Tagalong runs small sandboxed functions next to moving users, with their state replicated beside them.
package main

import (
	"os"

	"tagalong/internal/cli"
)

func main() { os.Exit(cli.Main()) }
