//go:build subgo

package runtime

//wasm:import tagalong_v1 request
func request(endpoint, endpointBytes, method, methodBytes, path, pathBytes, contentType, contentTypeBytes, body, bodyBytes, onResponse, onResponseBytes, json, jsonBytes uint32)

//wasm:import tagalong_v1 request_alone
func requestAlone(endpoint, endpointBytes, method, methodBytes, path, pathBytes, contentType, contentTypeBytes, body, bodyBytes, onResponse, onResponseBytes, json, jsonBytes uint32, lifetime int64)

func hostRequest(_ *realm, _ value, _ uint32, a *values) value {
	if !encodeArgument(a[6]) {
		return exception
	}
	endpoint, endpointBytes := borrow(a[0])
	method, methodBytes := borrow(a[1])
	path, pathBytes := borrow(a[2])
	contentType, contentTypeBytes := borrow(a[3])
	body, bodyBytes := borrow(a[4])
	onResponse, onResponseBytes := borrow(a[5])
	if a[7] == undefined {
		request(endpoint, endpointBytes, method, methodBytes, path, pathBytes, contentType, contentTypeBytes, body, bodyBytes, onResponse, onResponseBytes, outStart, out-outStart)
	} else {
		requestAlone(endpoint, endpointBytes, method, methodBytes, path, pathBytes, contentType, contentTypeBytes, body, bodyBytes, onResponse, onResponseBytes, outStart, out-outStart, int64(number(a[7])))
	}
	freeUTF8(js, endpoint)
	freeUTF8(js, method)
	freeUTF8(js, path)
	freeUTF8(js, contentType)
	freeUTF8(js, body)
	freeUTF8(js, onResponse)
	return undefined
}
