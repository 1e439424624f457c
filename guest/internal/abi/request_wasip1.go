package abi

//go:wasmimport tagalong_v1 send_or
func hostSendOr(function, group, method, argument, ifGone string)

//go:wasmimport tagalong_v1 request
func hostRequest(endpoint, method, path, contentType, body, onResponse, context string)

//go:wasmimport tagalong_v1 request_alone
func hostRequestAlone(endpoint, method, path, contentType, body, onResponse, context string, lifetime int64)

func (*Platform) SendOr(function, group, method string, argument []byte, ifGone string) {
	hostSendOr(function, group, method, Text(argument), ifGone)
}

func (*Platform) Request(r Request) {
	if r.InOrder {
		hostRequest(r.Endpoint, r.Method, r.Path, r.ContentType, Text(r.Body), r.OnResponse, Text(r.Context))
	} else {
		hostRequestAlone(r.Endpoint, r.Method, r.Path, r.ContentType, Text(r.Body), r.OnResponse, Text(r.Context), r.Lifetime())
	}
}
