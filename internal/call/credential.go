package call

// A Credential names the admin's or server's token under which a call was let in. Its entry may not have heard of that token's end.
type Credential struct {
	Name  string // empty for any other caller
	Since uint64 // the serial of the change that made the token
}
