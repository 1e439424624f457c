// Command store is a mock of an app store. It confirms the receipts that have their player's name before their last dash, as "ann-1" does.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
)

func verify(w http.ResponseWriter, r *http.Request) {
	var claim struct{ Receipt, Player string }
	err := json.NewDecoder(r.Body).Decode(&claim)
	if serial, own := strings.CutPrefix(claim.Receipt, claim.Player+"-"); err != nil || !own || strings.Contains(serial, "-") {
		http.Error(w, "no such purchase", http.StatusNotFound)
		return
	}
	_, _ = fmt.Fprint(w, `{"item":"lantern","n":5}`)
}

func main() {
	address := flag.String("listen", "127.0.0.1:0", "the `address` to serve at")
	flag.Parse()
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("The store is at http://%s\n", listener.Addr())
	http.HandleFunc("POST /verify", verify)
	log.Fatal(http.Serve(listener, nil))
}
