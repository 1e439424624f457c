package call

import "strings"

// A Credential names the token under which a call was let in. Its entry may not have heard of that token's end.
type Credential struct {
	Name  string // the admin's or a server's, or PlayerCredential and then its key if that was fetched; empty for the platform's own calls
	Since uint64 // the serial of the change that made the token, or a player's signer and the date of the rules that took it
}

// PlayerCredential begins no credential's name. One byte is decoded with no allocation.
const PlayerCredential = "p"

// IsPlayers reports whether the token is a player's.
func (c Credential) IsPlayers() bool { return strings.HasPrefix(c.Name, PlayerCredential) }
