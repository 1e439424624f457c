package call

// A Credential names the token under which a call was let in. Its entry may not have heard of that token's end.
type Credential struct {
	Name  string // the admin's or a server's, or PlayerCredential; empty for the platform's own calls
	Since uint64 // the serial of the change that made the token, or a player's signer and the date of the rules that took it
}

// PlayerCredential is no credential's name, so the fifth release refuses no call for it. One byte is decoded with no allocation.
const PlayerCredential = "p"
