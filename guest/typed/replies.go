package typed

// Response is the argument of a request's OnResponse.
type Response[Context any] struct {
	Status    int     `json:"status"` // 0 if the request was given up
	Body      string  `json:"body"`
	Binary    []byte  `json:"body_base64"` // in place of a Body that isn't UTF-8
	Truncated bool    `json:"truncated"`   // the body passed the limit, and this is its beginning
	Error     string  `json:"error"`       // why it was given up
	Context   Context `json:"context"`
}

// Returned is a message whose receiver is gone, as SendOr gives it back.
type Returned[Argument any] struct {
	Function string   `json:"function"`
	Group    string   `json:"group"`
	Method   string   `json:"method"`
	Argument Argument `json:"argument"`
	Binary   []byte   `json:"argument_base64"` // in place of an Argument that isn't JSON
}
